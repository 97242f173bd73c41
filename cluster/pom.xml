<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>throng-cluster</artifactId>
  <description>Creates clusters and runs their nodes as processes.</description>
  <properties>
    <throng.trusted>true</throng.trusted>
  </properties>
  <dependencies>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-proxy</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-gateway</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
