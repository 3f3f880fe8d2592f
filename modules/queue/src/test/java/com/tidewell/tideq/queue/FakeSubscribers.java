package com.tidewell.tideq.queue;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.queue.topic.Subscribers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A catalog that has the queues which a test has named. */
public final class FakeSubscribers implements Subscribers {
  public final BiMap<Long, Part> byNameHash = HashBiMap.create();
  public boolean isCutOff;

  @Override
  public boolean areKnownAsOf(long version) {
    return !isCutOff;
  }

  @Override
  public long nameHashOf(Part queue) {
    return byNameHash.inverse().getOrDefault(queue, 0L);
  }

  @Override
  public void findSuccessor(
      Owner topic, Part deleted, long account, long nameHash, Consumer<@Nullable Part> done) {
    done.accept(isCutOff ? null : byNameHash.getOrDefault(nameHash, Part.NOWHERE));
  }
}
