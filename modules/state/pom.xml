<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.tidewell.tideq</groupId>
    <artifactId>tideq</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tideq-state</artifactId>
  <description>The replicated state store: records that change only by compare-and-swap.</description>
  <dependencies>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-simkit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-raft</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
