package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Garbage;
import org.junit.jupiter.api.Test;

class CodecTest {
  /** Views have no equality of their own, so they are compared as written. */
  private record Written(Bytes bytes) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.raw(bytes);
    }
  }

  @Test
  void anyBytesAreReadBackOrRefusedAsMalformed() {
    Garbage.assertReadBackOrRefused(in -> {
      var ask = new Ask();
      in.choice(ToShard.ALL);
      ask.read(in);
      return new Written(ask.toBytes());
    });
    Garbage.assertReadBackOrRefused(in -> {
      var answer = new AnswerWriter();
      answer.beacon.read(in);
      answer.attempt.read(in);
      answer.reply = new Written(in.rest());
      return new Written(answer.toBytes());
    });
  }
}
