package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Greeter;
import org.jspecify.annotations.Nullable;

/**
 * Adds the node's active version to each greeting.
 *
 * <pre>
 * earlier ── finalized, or greeted with a later one ──▶ being recorded ── synced ──▶ later
 * </pre>
 *
 * <p>Invariant: a message passes only between two nodes that have the same version on disk. A node
 * that is greeted with a later one records it before it goes on, and a node whose version has risen
 * greets all its peers again. So raising one node raises all that can reach it, with no majority of
 * any group, and a node that has been sent a new form can never start on an earlier build.
 */
final class VersionGate implements Greeter {
  /** Records a later version, and then makes it the active one. */
  @FunctionalInterface
  interface Raiser {
    void raiseVersion(int to, Runnable done);
  }

  /** A node with no version says none. The inner greeting begins with a byte of 0 or 1. */
  private record Greeting(int version, Bytes inner) implements Encodable {
    @Override
    public void encode(Encoder out) {
      if (version > ClusterVersion.NONE) out.number(version);
      out.raw(inner);
    }

    static Greeting decode(Bytes bytes) {
      var in = new Decoder(bytes);
      int version = in.smallNumber();
      return version > ClusterVersion.NONE
          ? new Greeting(version, in.rest())
          : new Greeting(ClusterVersion.NONE, bytes);
    }
  }

  private final Raiser raiser;
  private final ClusterVersion version;
  private final Greeter inner;

  VersionGate(ClusterVersion version, Raiser raiser, Greeter inner) {
    this.version = version;
    this.raiser = raiser;
    this.inner = inner;
  }

  @Override
  public Bytes greeting(int peer) {
    return new Greeting(version.active(), inner.greeting(peer)).toBytes();
  }

  @Override
  public @Nullable String objection(int peer, Bytes greeting) {
    return inner.objection(peer, Greeting.decode(greeting).inner);
  }

  @Override
  public void greeted(int peer, Bytes greeting, Runnable proceed) {
    var heard = Greeting.decode(greeting);
    Runnable next = () -> inner.greeted(peer, heard.inner, proceed);
    if (heard.version > version.active()) raiser.raiseVersion(heard.version, next);
    else next.run();
  }

  @Override
  public long stamp() {
    return inner.stamp();
  }

  @Override
  public Meeting meet(int peer, Bytes said, Bytes heard) {
    var own = Greeting.decode(said);
    var theirs = Greeting.decode(heard);
    var meeting = inner.meet(peer, own.inner, theirs.inner);
    return new Meeting() {
      @Override
      public void stamped(long stamp) {
        meeting.stamped(stamp);
      }

      @Override
      public boolean isStale() {
        return own.version != theirs.version
            || own.version != version.active()
            || meeting.isStale();
      }
    };
  }
}
