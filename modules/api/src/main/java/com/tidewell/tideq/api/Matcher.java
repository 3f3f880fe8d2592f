package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import java.util.function.Function;

/**
 * Tests payloads for a shard's searches. The gateway supplies it, since it alone knows the forms of
 * payloads and of criteria, and has the keys. An instance belongs to one loop.
 */
@FunctionalInterface
public interface Matcher {
  /** For a cluster with no gateway, whose payloads are whatever its callers send. */
  Matcher RAW =
      criteria ->
          payload ->
              com.google.common.primitives.Bytes.indexOf(payload.toArray(), criteria.toArray()) >= 0
                  ? Result.MATCH
                  : Result.NO_MATCH;

  enum Result {
    MATCH,
    NO_MATCH,
    UNREADABLE
  }

  Function<Bytes, Result> compile(Bytes criteria);
}
