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

  <artifactId>domicile-testing</artifactId>
  <description>Simulation, architecture and integration tests. Not shipped.</description>

  <dependencies>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-client-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-storage</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-example-transfer</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <!-- It has the same class names as domicile-client-core. -->
        <exclusion>
          <groupId>io.domicile</groupId>
          <artifactId>domicile-client</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java-util</artifactId>
      <version>${protobuf.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <!-- For GeneratedClientIT. The jar bundles its own Jackson and SLF4J, so it stays off the class path. -->
          <execution>
            <phase>pre-integration-test</phase>
            <goals>
              <goal>copy</goal>
            </goals>
            <configuration>
              <artifact>org.openapitools:openapi-generator-cli:${openapi-generator.version}</artifact>
              <outputDirectory>${project.build.directory}</outputDirectory>
              <stripVersion>true</stripVersion>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration>
              <excludedGroups>planted-bugs</excludedGroups>
            </configuration>
          </execution>
          <!-- Each bug has its own copy of the product's classes, which runs too briefly to repay the optimizing compiler. -->
          <execution>
            <id>planted-bugs</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <groups>planted-bugs</groups>
              <forkCount>1</forkCount>
              <argLine>${test.jvmOptions} -Xmx4g -XX:+UseParallelGC -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=1g</argLine>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <!-- On two cores, the optimizing compilers of ten short-lived JVMs would take most of the CPU time. -->
          <argLine>${test.jvmOptions} -XX:TieredStopAtLevel=1 "-Djava.library.path=${maven.multiModuleProjectDirectory}/cli/target/lib"</argLine>
          <systemPropertyVariables>
            <domicile.version>${project.version}</domicile.version>
            <domicile.localRepository>${settings.localRepository}</domicile.localRepository>
          </systemPropertyVariables>
          <environmentVariables>
            <DOMICILE_JAVA_OPTIONS>-XX:TieredStopAtLevel=1</DOMICILE_JAVA_OPTIONS>
            <DOMICILE_NODE_JAVA_OPTIONS>-Xms256m -XX:SoftMaxHeapSize=256m -Xmx768m -XX:TieredStopAtLevel=1</DOMICILE_NODE_JAVA_OPTIONS>
            <!-- bin/domicile runs the jars of this build instead of starting a nested one. -->
            <DOMICILE_LIB_DIRECTORY>${maven.multiModuleProjectDirectory}/cli/target/lib</DOMICILE_LIB_DIRECTORY>
          </environmentVariables>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>integration-test</goal>
              <goal>verify</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
