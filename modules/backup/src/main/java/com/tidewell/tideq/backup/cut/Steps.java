package com.tidewell.tideq.backup.cut;

import java.util.function.Consumer;

/** Runs an upload's steps as background work of its loop, for as long as its pages stay frozen. */
record Steps(Capture capture, Consumer<String> failed) {
  void soon(Runnable step) {
    capture.loop.inBackground(() -> {
      if (capture.still() == null) fail("its replica has left");
      else step.run();
    });
  }

  void fail(String why) {
    failed.accept(why);
  }
}
