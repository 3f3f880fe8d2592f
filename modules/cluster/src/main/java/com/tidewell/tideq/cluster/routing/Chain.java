package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/** Calls in the order of their arrival, of which any can leave at once. It allocates nothing. */
final class Chain<T> {
  /** A call has one, and so is in one chain at most. */
  static final class Place<T> {
    final T call;
    long sinceMillis;
    int weight;
    private @Nullable Chain<T> chain;
    private @Nullable Place<T> previous;
    private @Nullable Place<T> next;

    Place(T call) {
      this.call = call;
    }

    /** Null unless it waits in one. */
    @Nullable Line<T> line() {
      return chain == null ? null : chain.line;
    }

    @Nullable Place<T> next() {
      return next;
    }

    void unlink() {
      Invariant.present(chain, "the chain of a call").link(previous, next);
      chain = null;
      previous = null;
      next = null;
    }
  }

  private final Line<T> line;
  private @Nullable Place<T> first;
  private @Nullable Place<T> last;

  Chain(Line<T> line) {
    this.line = line;
  }

  @Nullable Place<T> first() {
    return first;
  }

  void add(Place<T> place, int weight, long now) {
    Invariant.check(place.chain == null, "a call is in two chains");
    link(last, place);
    link(place, null);
    place.chain = this;
    place.weight = weight;
    place.sinceMillis = now;
  }

  private void link(@Nullable Place<T> previous, @Nullable Place<T> next) {
    if (previous == null) first = next;
    else previous.next = next;
    if (next == null) last = previous;
    else next.previous = previous;
  }
}
