<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>throng-storage</artifactId>
  <description>Untrusted: keeps, repairs and sums blocks.</description>
  <dependencies>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-index</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
