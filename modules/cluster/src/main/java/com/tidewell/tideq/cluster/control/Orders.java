package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.placement.Placement;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import com.tidewell.tideq.queue.recovery.Discarded;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.raft.Verdict;
import com.tidewell.tideq.raft.recovery.Doubts;
import com.tidewell.tideq.stream.BodyHealth;
import com.tidewell.tideq.stream.LocalCopies;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node can ask of another's replicas, and the answers. */
public final class Orders {
  public static final Encodable NOTHING = _ -> {};
  static final RpcExchange.Method<Encodable, Report> REPORT =
      new RpcExchange.Method<>(1, _ -> NOTHING, Report::decode);
  static final RpcExchange.Method<Align, Flag> ALIGN =
      new RpcExchange.Method<>(
          2, in -> new Align(in.smallNumber(), Placement.decode(in)), Flag::decode);
  static final RpcExchange.Method<ForGroup, Compared> VERIFY =
      new RpcExchange.Method<>(3, ForGroup::decode, Compared::decode);
  public static final RpcExchange.Method<AcceptLoss, Flag> ACCEPT_LOSS =
      new RpcExchange.Method<>(4, AcceptLoss::decode, Flag::decode);

  static final RpcExchange.Method<CheckBodies, Bodies> CHECK_BODIES =
      new RpcExchange.Method<>(
          6, in -> new CheckBodies(in.smallNumber(), in.fixed64()), Bodies::decode);

  static final RpcExchange.Method<DeleteLost, Discarded> DELETE_LOST =
      new RpcExchange.Method<>(7, DeleteLost::decode, Discarded::decode);

  static final RpcExchange.Method<ForNode, Relayed> RELAY_REPORT =
      new RpcExchange.Method<>(
          8, in -> new ForNode(in.smallNumber()), in -> new Relayed(in.list(Report::decode)));

  /** {@link #PROVE_BODIES} from a former replica, which may be asked for what is missing. */
  static final RpcExchange.Method<CheckBodies, Bodies> OFFER_BODIES =
      new RpcExchange.Method<>(9, CHECK_BODIES.question(), CHECK_BODIES.answer());

  static final RpcExchange.Method<Encodable, Encodable> PING =
      new RpcExchange.Method<>(10, _ -> NOTHING, _ -> NOTHING);

  /** Where the asked node's copy has the catalog. */
  public static final RpcExchange.Method<Encodable, Placement> FIND_CATALOG =
      new RpcExchange.Method<>(11, _ -> NOTHING, Placement::decode);

  /** {@link #CHECK_BODIES}, to which a replica that is suspect or behind gives no result. */
  static final RpcExchange.Method<CheckBodies, Bodies> PROVE_BODIES =
      new RpcExchange.Method<>(12, CHECK_BODIES.question(), CHECK_BODIES.answer());

  /** Tells the node that leaves in this move that the others have read their bodies. */
  static final RpcExchange.Method<Move, Encodable> SPARE_BODIES =
      new RpcExchange.Method<>(13, in -> new Move(in.smallNumber(), in.number()), _ -> NOTHING);

  /** Whether the asked node gets an answer from that one. */
  static final RpcExchange.Method<ForNode, Flag> PROBE =
      new RpcExchange.Method<>(14, RELAY_REPORT.question(), Flag::decode);

  /** Answered once the node will remember that an acceptance of the catalog's loss has taken it. */
  public static final RpcExchange.Method<LossNumber, Encodable> TAKE_LOSS_NUMBER =
      new RpcExchange.Method<>(15, in -> new LossNumber(in.number()), _ -> NOTHING);

  // 24 named stand-ins in format 8, whose nodes may still send it.

  /** Only for a node that has just said that it waits for one, which no earlier release does. */
  static final RpcExchange.Method<Moment, Flag> VOUCH =
      new RpcExchange.Method<>(40, Moment::decode, Flag::decode);

  /** From version 9. */
  static final RpcExchange.Method<Encodable, Doubts> DOUBTS_SO_FAR =
      new RpcExchange.Method<>(45, _ -> NOTHING, Doubts::decode);

  /** From a node that cannot read its disk. A build that does not know it gives no answer. */
  public static final RpcExchange.Method<Encodable, Obstacles> MAY_REBUILD =
      new RpcExchange.Method<>(57, _ -> NOTHING, in -> new Obstacles(in.list(Decoder::text)));

  private Orders() {}

  public record Obstacles(List<String> texts) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.list(texts, Encoder::text);
    }
  }

  public record LossNumber(long number) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(number);
    }
  }

  record ForNode(int node) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(node);
    }
  }

  /** The report of another node, or none if that did not answer. */
  record Relayed(List<Report> reports) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.list(reports);
    }
  }

  /** Ignored by a node whose own copy shows another placement, so a late one does no harm. */
  record Align(int group, Placement placement) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(group).value(placement);
    }
  }

  /** Named by the revision of its placement, since the same move can be made again. */
  record Move(int shard, long revision) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(shard).number(revision);
    }
  }

  /** See {@link LocalCopies#check}. It is answered at once, and so is asked again and again. */
  record CheckBodies(int shard, long ticket) implements Encodable {
    /** The ticket with which nothing is read. */
    static final long KNOWN_GAPS_ONLY = 0;

    static long newTicket(Loop loop) {
      return loop.random().nextLong(1, Long.MAX_VALUE);
    }

    @Override
    public void encode(Encoder out) {
      out.number(shard).fixed64(ticket);
    }
  }

  /**
   * What a replica says of its bodies.
   *
   * @param checked null while it is still reading, or has not started
   */
  record Bodies(LocalCopies.@Nullable Checked checked, BodyHealth health) implements Encodable {
    static final Bodies NO_REPLICA = new Bodies(null, BodyHealth.WHOLE);

    /** Whether it has read its bodies, and lacks none that this node may have. */
    boolean canSpare(int node) {
      return checked != null && !health.needs(node);
    }

    static Bodies of(LocalCopies copies, long ticket) {
      var checked =
          ticket == CheckBodies.KNOWN_GAPS_ONLY
              ? new LocalCopies.Checked(0, 0)
              : copies.check(ticket);
      return new Bodies(checked, copies.health());
    }

    @Override
    public void encode(Encoder out) {
      out.bool(checked != null);
      if (checked != null) out.number(checked.bodies()).number(checked.badBodies());
      out.value(health);
    }

    static Bodies decode(Decoder in) {
      var checked = in.bool() ? new LocalCopies.Checked(in.number(), in.number()) : null;
      return new Bodies(checked, BodyHealth.decode(in));
    }
  }

  record ForGroup(int group) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(group);
    }

    static ForGroup decode(Decoder in) {
      return new ForGroup(in.smallNumber());
    }
  }

  /**
   * Void once its command has given up, or the survivor is no longer as it was surveyed.
   *
   * @param losses the number of this loss
   * @param term the latest that the survey saw, or that the command left in the catalog
   */
  public record AcceptLoss(
      int group,
      long losses,
      Moment surveyed,
      long term,
      long lastTerm,
      long lastIndex,
      boolean outranksCopies)
      implements Encodable {
    /** Takes the group's era as the survivor's catalog has it. */
    boolean holdsFor(ReplicaStatus survivor, long notedEra) {
      return Math.max(survivor.term(), notedEra) <= term
          && survivor.lastTerm() == lastTerm
          && survivor.lastIndex() == lastIndex;
    }

    @Override
    public void encode(Encoder out) {
      out.number(group).number(losses).value(surveyed);
      out.number(term).number(lastTerm).number(lastIndex);
      // From version 9.
      if (outranksCopies) out.bool(true);
    }

    static AcceptLoss decode(Decoder in) {
      return new AcceptLoss(
          in.smallNumber(),
          in.number(),
          Moment.decode(in),
          in.number(),
          in.number(),
          in.number(),
          in.remaining() > 0 && in.bool());
    }
  }

  /** Void once its command has given up: the operator has not agreed to later losses. */
  record DeleteLost(int shard, Moment surveyed) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(shard).value(surveyed);
    }

    static DeleteLost decode(Decoder in) {
      return new DeleteLost(in.smallNumber(), Moment.decode(in));
    }
  }

  public record Flag(boolean set) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.bool(set);
    }

    static Flag decode(Decoder in) {
      return new Flag(in.bool());
    }
  }

  record Compared(Verdict verdict) implements Encodable {
    static final Compared NOT_AT_ALL =
        new Compared(new Verdict(0, List.of(), List.of(), List.of()));

    @Override
    public void encode(Encoder out) {
      out.number(verdict.index());
      for (var nodes : List.of(verdict.equal(), verdict.different(), verdict.unchecked()))
        out.list(nodes, (to, node) -> to.number(node));
    }

    static Compared decode(Decoder in) {
      return new Compared(
          new Verdict(
              in.number(),
              in.list(Decoder::smallNumber),
              in.list(Decoder::smallNumber),
              in.list(Decoder::smallNumber)));
    }
  }
}
