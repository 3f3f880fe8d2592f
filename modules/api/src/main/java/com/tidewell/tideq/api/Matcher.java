package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tests payloads for a shard's searches and claims. The gateway supplies it, since it alone knows
 * the forms of payloads and of criteria, and has the keys. An instance belongs to one loop.
 */
public interface Matcher {
  /** For a cluster with no gateway, whose payloads are whatever its callers send. */
  Matcher RAW =
      new Matcher() {
        @Override
        public Function<Bytes, Result> compile(Bytes criteria) {
          return payload ->
              com.google.common.primitives.Bytes.indexOf(payload.toArray(), criteria.toArray()) >= 0
                  ? Result.MATCH
                  : Result.NO_MATCH;
        }

        @Override
        public @Nullable Refusal authenticate(Decoder payload, long owner, long wallMillis) {
          return null;
        }
      };

  enum Result {
    MATCH,
    NO_MATCH,
    UNREADABLE
  }

  Function<Bytes, Result> compile(Bytes criteria);

  /**
   * Takes the rest of the decoder, as a message in that account's queue. Gives null if this node
   * can read it, and else {@link Refusal#KEY_MISSING} or {@link Refusal#PAYLOAD_ALTERED}, of which
   * it tells the operator.
   */
  @Nullable Refusal authenticate(Decoder payload, long owner, long wallMillis);
}
