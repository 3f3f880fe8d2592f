package com.tidewell.tideq.gateway.actions;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import java.util.HashMap;
import java.util.Map;

/**
 * The wide queues that one loop has just found empty in every part. While workers outnumber
 * messages, this spares each long poll a round of all the parts before it waits at one.
 */
public final class EmptyQueues {
  private static final long FRESH_MILLIS = 100;
  private static final int MOST_QUEUES = 1_024;

  private final Map<Part, Long> emptyMillis = new HashMap<>();

  void note(Queue queue, long nowMillis) {
    if (emptyMillis.size() == MOST_QUEUES) emptyMillis.clear();
    emptyMillis.put(queue.parts().getLast(), nowMillis);
  }

  boolean includes(Queue queue, long nowMillis) {
    Long millis = emptyMillis.get(queue.parts().getLast());
    return millis != null && nowMillis - millis < FRESH_MILLIS;
  }
}
