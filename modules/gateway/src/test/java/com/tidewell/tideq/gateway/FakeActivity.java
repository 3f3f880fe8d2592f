package com.tidewell.tideq.gateway;

import com.tidewell.tideq.api.Activity;
import com.tidewell.tideq.base.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The tenants that one node has served, and whether some other node has served another. */
final class FakeActivity implements Activity {
  boolean othersElsewhere;
  boolean recovering;

  private final Loop loop;
  private final Map<Long, Long> servedMillis = new HashMap<>();

  FakeActivity(Loop loop) {
    this.loop = loop;
  }

  @Override
  public boolean isRecovering() {
    return recovering;
  }

  @Override
  public void noteServed(long account) {
    servedMillis.put(account, loop.nowMillis());
  }

  @Override
  public CompletableFuture<Boolean> servedOthersThan(long account) {
    servedMillis.values().removeIf(millis -> millis < loop.nowMillis() - RECENT_MILLIS);
    return CompletableFuture.completedFuture(
        othersElsewhere || servedMillis.keySet().stream().anyMatch(other -> other != account));
  }
}
