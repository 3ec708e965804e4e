<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidemark</groupId>
    <artifactId>tidemark</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidemark-local</artifactId>
  <description>Runs a whole cluster of real processes on one machine.</description>

  <dependencies>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-wire</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <!-- The launcher reads the same files. -->
      <resource>
        <directory>../../deploy/jvm</directory>
        <targetPath>dev/tidemark/local</targetPath>
      </resource>
    </resources>
  </build>
</project>
