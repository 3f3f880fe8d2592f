package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.raft.Garbage;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Test
  void anyBytesAreReadBackOrRefusedAsMalformed() {
    Garbage.assertReadBackOrRefused(Report::decode);
    Garbage.assertReadBackOrRefused(Orders.Compared::decode);
    Garbage.assertReadBackOrRefused(Orders.Bodies::decode);
    Garbage.assertReadBackOrRefused(Placement::decode);
  }
}
