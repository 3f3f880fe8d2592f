package com.tidewell.tideq.gateway.http;

import org.jspecify.annotations.Nullable;

/** Runs a task once, when its timer fires or its client goes, and then keeps nothing of it. */
final class HeldAnswer implements Runnable {
  private @Nullable Runnable answer;

  HeldAnswer(Runnable answer) {
    this.answer = answer;
  }

  @Override
  public void run() {
    var due = answer;
    answer = null;
    if (due != null) due.run();
  }
}
