package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.raft.Garbage;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void anyBytesAreReadBackOrRefusedAsMalformed() {
    Garbage.assertReadBackOrRefused(Question::decode);
    Garbage.assertReadBackOrRefused(Answer::decode);
    Garbage.assertReadBackOrRefused(Command::decode);
  }
}
