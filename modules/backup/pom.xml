<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.tidewell.tideq</groupId>
    <artifactId>tideq</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tideq-backup</artifactId>
  <description>Consistent cuts of a serving cluster, their archive, and restores.</description>

  <dependencies>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>s3</artifactId>
      <exclusions>
        <exclusion>
          <groupId>software.amazon.awssdk</groupId>
          <artifactId>netty-nio-client</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>software.amazon.awssdk</groupId>
      <artifactId>apache5-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-simkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
