package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.raft.Garbage;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void anyBytesAreReadBackOrRefusedAsMalformed() {
    Garbage.assertReadBackOrRefused(ToShard::decode);
    Garbage.assertReadBackOrRefused(FromShard::decode);
  }
}
