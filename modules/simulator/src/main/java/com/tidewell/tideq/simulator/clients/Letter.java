package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Payloads;
import com.tidewell.tideq.api.SentTag;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.simulator.world.Dice;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A message to send. Its body begins with the key by which the history knows it. Some look
 * encrypted, by their first byte.
 */
record Letter(long key, int group, Call.Outgoing outgoing) {
  static Letter write(long key, DedupKey dedupKey, int group, int delaySeconds, Dice dice) {
    var body = new byte[Long.BYTES + dice.anyScale(dice.oneIn(50) ? 20_000 : 2_000)];
    dice.random().nextBytes(body);
    ByteBuffer.wrap(body).putLong(key);
    if (key % 4 == 0) body[0] = Payloads.ENCRYPTED;
    return new Letter(
        key,
        group,
        new Call.Outgoing(dedupKey, delaySeconds, (long) group << 32, Bytes.wrap(body)));
  }

  static Letter plain(long key, Dice dice) {
    return write(key, newDedupKey(dice), 0, 0, dice);
  }

  static DedupKey newDedupKey(Dice dice) {
    return new DedupKey(dice.random().nextLong(), dice.random().nextLong(), 0);
  }

  /** That of a first attempt which is dated after every recovery, so that no loss holds it up. */
  static DedupKey newFirstAttempt(Dice dice) {
    long attempt = AttemptTag.first(AttemptTag.NAMED - 1);
    return new DedupKey(dice.random().nextLong(), dice.random().nextLong(), attempt);
  }

  static long keyIn(Bytes body) {
    return body.asBuffer().getLong() & (-1L >>> Byte.SIZE);
  }

  /** It takes the way of a long delay, which would outlast the run, for so few seconds. */
  Letter asleepFor(int seconds) {
    long tag = (outgoing.tag() & SentTag.GROUP_MASK) | SleepTag.asleepFor(seconds);
    return new Letter(key, group, new Call.Outgoing(outgoing.key(), tag, outgoing.payload()));
  }

  Call.Send alone() {
    return new Call.Send(List.of(outgoing));
  }
}
