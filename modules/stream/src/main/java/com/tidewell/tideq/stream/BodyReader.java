package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads bodies, and repairs from a peer any that this node lacks or holds damaged. */
final class BodyReader {
  private static final Logger LOG = LoggerFactory.getLogger(BodyReader.class);
  private static final long PEER_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_REPAIRS = 1_024;

  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final Map<BodyRef, List<Consumer<@Nullable Bytes>>> repairs = new HashMap<>();
  private long repairedCount;

  BodyReader(StreamContext context, BodyFetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  void read(BodyRef ref, Consumer<@Nullable Bytes> done) {
    context
        .bodies()
        .read(
            ref,
            body -> {
              if (body != null) {
                done.accept(body);
              } else {
                repair(ref, done);
              }
            });
  }

  /** Gives the body once a good copy is stored here, or null if none could be had. */
  void repair(BodyRef ref, Consumer<@Nullable Bytes> done) {
    var waiting = repairs.get(ref);
    if (waiting != null) {
      waiting.add(done);
    } else if (context.isClosed()
        || repairs.size() >= MAX_REPAIRS
        || context.index().isReleased(ref.subject(), ref.sequence())) {
      done.accept(null);
    } else {
      var callbacks = new ArrayList<Consumer<@Nullable Bytes>>();
      callbacks.add(done);
      repairs.put(ref, callbacks);
      fetcher.fetch(
          List.of(ref),
          PEER_TIMEOUT_MILLIS,
          result -> {
            repairs.remove(ref);
            var body = result.bodies().get(ref);
            if (body != null) countRepair(ref);
            callbacks.forEach(callback -> callback.accept(body));
          });
    }
  }

  long repairedCount() {
    return repairedCount;
  }

  private void countRepair(BodyRef ref) {
    // A lost segment means thousands of repairs, so only the 1st, 2nd, 4th and so on are logged.
    if (Long.bitCount(++repairedCount) == 1) {
      LOG.warn(
          "Group {} repaired message {} of subject {} from a peer ({} repairs so far)",
          context.group(),
          ref.sequence(),
          ref.subject(),
          repairedCount);
    }
  }
}
