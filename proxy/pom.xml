<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>throng</groupId>
    <artifactId>throng</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>throng-proxy</artifactId>
  <description>Trusted: intake, holders, the sealer and the publisher.</description>
  <properties>
    <throng.trusted>true</throng.trusted>
  </properties>
  <dependencies>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-cloak</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-client</artifactId>
    </dependency>
    <dependency>
      <groupId>throng</groupId>
      <artifactId>throng-ledger</artifactId>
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
    <dependency>
      <groupId>org.locationtech.jts</groupId>
      <artifactId>jts-core</artifactId>
    </dependency>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- These tests run in virtual time, so sharing the machine can't change their results. -->
          <forkCount>0.25C</forkCount>
          <argLine>-Xmx6g -XX:+UseParallelGC</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
