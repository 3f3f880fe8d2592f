package com.tidewell.tideq.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class CompiledLoopsTest {
  /** The JVM ignores a name that matches nothing, and the loop would just be slow again. */
  @Test
  void everyLoopThatTheLauncherNamesExists() throws Exception {
    String launcher = Files.readString(Path.of("../../bin/tideq"));
    var loops = Pattern.compile("(\\w+)::([\\w*]+)").matcher(launcher).results().toList();

    assertThat(loops).isNotEmpty();
    for (var loop : loops) {
      var type = Class.forName(Parser.class.getPackageName() + "." + loop.group(1));
      assertThat(type.getDeclaredMethods())
          .as(loop.group())
          .extracting(Method::getName)
          .anyMatch(name -> name.matches(loop.group(2).replace("*", ".*")));
    }
  }
}
