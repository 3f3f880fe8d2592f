package com.tidewell.tideq.harness.rig;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;

/** Some of the machine's cores, by their numbers. */
public record Cores(List<Integer> numbers) {
  /** Those that this process may run on. */
  public static Cores allowed() throws IOException {
    String said = Commands.run("taskset", "-p", ProcessHandle.current().pid()).strip();
    var mask = new BigInteger(said.substring(said.lastIndexOf(' ') + 1), 16);
    return new Cores(IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList());
  }

  public int count() {
    return numbers.size();
  }

  /** Goes round again if there are too few. */
  public Cores slice(int from, int count) {
    return new Cores(
        IntStream.range(from, from + count).mapToObj(i -> numbers.get(i % count())).toList());
  }

  /** What to put before a command so that it runs on these. */
  public List<String> pin() {
    return List.of("taskset", "-c", toString());
  }

  public void pinThisProcess() throws IOException {
    Commands.run("taskset", "-acp", this, ProcessHandle.current().pid());
  }

  @Override
  public String toString() {
    return Joiner.on(',').join(numbers);
  }
}
