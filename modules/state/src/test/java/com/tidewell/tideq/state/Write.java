package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;
import java.util.function.Consumer;

/** A write to the state store as a value, which reads better in a test than a call. */
sealed interface Write {
  record Create(long space, long key, Bytes value, boolean pinned) implements Write {}

  record Swap(long space, long key, long revision, Bytes value, boolean pinned) implements Write {}

  record Retire(long space, long key, long revision) implements Write {}

  record RaiseFloor(long space, long revision, long floor) implements Write {}

  record RetireClosed(long space, long key) implements Write {}

  static void to(
      StateStore store,
      Write write,
      long reliesOn,
      long deadlineMillis,
      Consumer<WriteOutcome> done) {
    var listener = WriteListener.of(done);
    switch (write) {
      case Create w ->
          store.put(
              w.space,
              w.key,
              0,
              out -> out.raw(w.value),
              w.pinned,
              reliesOn,
              deadlineMillis,
              listener);
      case Swap w ->
          store.put(
              w.space,
              w.key,
              w.revision,
              out -> out.raw(w.value),
              w.pinned,
              reliesOn,
              deadlineMillis,
              listener);
      case Retire w -> store.retire(w.space, w.key, w.revision, reliesOn, listener);
      case RaiseFloor w -> store.raiseFloor(w.space, w.revision, w.floor, reliesOn, listener);
      case RetireClosed w -> store.retireClosed(w.space, w.key, reliesOn, listener);
    }
  }
}
