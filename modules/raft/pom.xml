<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.tidewell.tideq</groupId>
    <artifactId>tideq</artifactId>
    <version>0.4.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tideq-raft</artifactId>
  <description>The Raft core: elections, replication, barriers, snapshots and membership.</description>
  <dependencies>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tidewell.tideq</groupId>
      <artifactId>tideq-simkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals><goal>test-jar</goal></goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
