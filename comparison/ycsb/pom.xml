<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.domicile</groupId>
    <artifactId>domicile-comparison</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>domicile-comparison-ycsb</artifactId>
  <description>The YCSB binding for Domicile.</description>

  <dependencies>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-client-core</artifactId>
    </dependency>
    <dependency>
      <groupId>site.ycsb</groupId>
      <artifactId>core</artifactId>
      <version>0.17.0</version>
    </dependency>
    <dependency>
      <groupId>io.domicile</groupId>
      <artifactId>domicile-cli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
