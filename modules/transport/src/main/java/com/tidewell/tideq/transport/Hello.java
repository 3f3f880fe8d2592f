package com.tidewell.tideq.transport;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;

/**
 * How each end of a link introduces itself.
 *
 * @param thread the index of the thread that dialled
 */
record Hello(Protocols protocols, int from, int to, int thread, Bytes greeting, LinkKind kind)
    implements Encodable {
  static final int MAX_BYTES = 64 << 10;

  /** The range of peer protocols that a node speaks. Two nodes need one in common. */
  record Protocols(int oldest, int newest) {
    /** Cluster version 6 came with protocol 8, and each since has had the next. */
    private static final int ABOVE_VERSION = 2;

    static final Protocols OF_BUILD = from(ClusterVersion.V9);

    static Protocols from(int activeVersion) {
      return new Protocols(
          Math.max(activeVersion, ClusterVersion.V9) + ABOVE_VERSION,
          ClusterVersion.CURRENT + ABOVE_VERSION);
    }

    /**
     * Throws unless a node of that version may link to a peer that speaks these. The last release
     * also runs in older formats. Only a node with a version may greet it then, and so raise it:
     * some operator has finalized this cluster. One with none would send it forms that it lacks.
     */
    void requireFitFor(int activeVersion) {
      from(activeVersion).requireOverlap(this);
      if (activeVersion == ClusterVersion.NONE && oldest < OF_BUILD.oldest)
        throw new MalformedException(
            "the peer runs the last release, on an empty disk or in a format older than 9. If that lasts, run that release's 'tideq upgrade finalize', or stop every node and run 'tideq migrate' on each");
    }

    void requireOverlap(Protocols peers) {
      if (peers.oldest <= newest && peers.newest >= oldest) return;
      throw new MalformedException(
          "the peer speaks protocols %d to %d, and this node %d to %d: upgrade %s"
              .formatted(
                  peers.oldest,
                  peers.newest,
                  oldest,
                  newest,
                  peers.newest < oldest ? "the peer" : "this node"));
    }
  }

  static Hello decode(Decoder in) {
    var protocols = new Protocols(in.smallNumber(), in.smallNumber());
    Protocols.OF_BUILD.requireOverlap(protocols);
    return new Hello(
        protocols,
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.bytes(),
        in.choice(LinkKind.values()));
  }

  @Override
  public void encode(Encoder out) {
    out.number(protocols.oldest).number(protocols.newest);
    out.number(from).number(to).number(thread).bytes(greeting).choice(kind);
  }
}
