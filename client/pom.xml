<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.domicile</groupId>
    <artifactId>domicile-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>domicile-client</artifactId>
  <description>The Java client, with relocated copies of Netty, protobuf, Jackson and JCTools.</description>

  <dependencies>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-client-core</artifactId>
      <!-- The jar contains it, so applications must not inherit it. -->
      <optional>true</optional>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Shading starts from an empty jar, whatever an earlier build left in target/. -->
          <forceCreation>true</forceCreation>
          <excludes>
            <exclude>**</exclude>
          </excludes>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <configuration>
          <createDependencyReducedPom>false</createDependencyReducedPom>
          <artifactSet>
            <excludes>
              <exclude>org.slf4j:*</exclude>
              <exclude>org.jspecify:*</exclude>
              <!-- Other operating systems use the JDK's TLS, which the tests cover. -->
              <exclude>io.netty:*:*:osx-*</exclude>
              <exclude>io.netty:*:*:windows-*</exclude>
            </excludes>
          </artifactSet>
          <filters>
            <filter>
              <artifact>io.domicile:domicile-client-core</artifact>
              <excludes>
                <exclude>io/domicile/client/OperatorCalls.class</exclude>
              </excludes>
            </filter>
            <filter>
              <artifact>*:*</artifact>
              <!-- These name the original packages, or would duplicate the application's resources. -->
              <excludes>
                <exclude>module-info.class</exclude>
                <exclude>**/*.proto</exclude>
                <exclude>META-INF/INDEX.LIST</exclude>
                <exclude>META-INF/io.netty.versions.properties</exclude>
                <exclude>META-INF/native-image/**</exclude>
                <exclude>META-INF/versions/**</exclude>
              </excludes>
            </filter>
          </filters>
          <relocations>
            <relocation>
              <pattern>io.netty.</pattern>
              <shadedPattern>io.domicile.shaded.io.netty.</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.google.protobuf.</pattern>
              <shadedPattern>io.domicile.shaded.com.google.protobuf.</shadedPattern>
            </relocation>
            <relocation>
              <pattern>com.fasterxml.jackson.</pattern>
              <shadedPattern>io.domicile.shaded.com.fasterxml.jackson.</shadedPattern>
            </relocation>
            <relocation>
              <pattern>org.jctools.</pattern>
              <shadedPattern>io.domicile.shaded.org.jctools.</shadedPattern>
            </relocation>
            <!-- Netty derives the names of its native libraries from its package prefix. -->
            <relocation>
              <pattern>META-INF/native/libnetty_</pattern>
              <shadedPattern>META-INF/native/libio_domicile_shaded_netty_</shadedPattern>
            </relocation>
          </relocations>
          <transformers>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer"/>
            <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
            <transformer implementation="org.apache.maven.plugins.shade.resource.AppendingTransformer">
              <resource>META-INF/NOTICE</resource>
            </transformer>
            <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
              <resource>META-INF/license/README.md</resource>
              <file>${project.basedir}/../licenses/README.md</file>
            </transformer>
            <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
              <resource>META-INF/license/Apache-2.0.txt</resource>
              <file>${project.basedir}/../licenses/Apache-2.0.txt</file>
            </transformer>
            <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
              <resource>META-INF/license/netty.txt</resource>
              <file>${project.basedir}/../licenses/netty.txt</file>
            </transformer>
            <transformer implementation="org.apache.maven.plugins.shade.resource.IncludeResourceTransformer">
              <resource>META-INF/license/protobuf.txt</resource>
              <file>${project.basedir}/../licenses/protobuf.txt</file>
            </transformer>
          </transformers>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>release</id>
      <properties>
        <core.jarPrefix>${project.basedir}/../client-core/target/domicile-client-core-${project.version}</core.jarPrefix>
      </properties>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>build-helper-maven-plugin</artifactId>
            <configuration>
              <artifacts>
                <artifact>
                  <file>${core.jarPrefix}-sources.jar</file>
                  <classifier>sources</classifier>
                </artifact>
                <artifact>
                  <file>${core.jarPrefix}-javadoc.jar</file>
                  <classifier>javadoc</classifier>
                </artifact>
              </artifacts>
            </configuration>
            <executions>
              <execution>
                <goals>
                  <goal>attach-artifact</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
