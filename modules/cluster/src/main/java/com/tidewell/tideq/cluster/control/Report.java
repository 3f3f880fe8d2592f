package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.routing.SendMeter;
import com.tidewell.tideq.cluster.routing.WorkMeter;
import com.tidewell.tideq.raft.ReplicaStatus;
import com.tidewell.tideq.stream.BodyHealth;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one node says of itself and of each of its replicas.
 *
 * @param roomBytes what replicas that move there may take
 * @param restorableRevision how new its copy of the catalog is, or 0 if that is not whole
 * @param shards one for each of its shards
 */
public record Report(
    int node,
    Moment moment,
    long cpuMillis,
    long roomBytes,
    boolean exhausted,
    long restorableRevision,
    long catalogLossNumber,
    List<Seen> groups,
    List<Usage> shards,
    SortedMap<String, Long> vitals)
    implements Encodable {
  /** The vital that is there while the node warms up, takes its leads back, or stops. */
  static final String DECLINES_LEADS = "declinesLeads";

  /** The vital that is there while the node's loops, disk or links have no time to spare. */
  static final String SATURATED = "saturated";

  /** The vital that is there while the node is far slower than its partners, and yet leads. */
  static final String STRAINED = "strained";

  /** The vital that is there while its round trips are somewhat longer than its partners'. */
  static final String LAGGING = "lagging";

  /** The vital that is there while the node's replica of that shard recovers from a loss. */
  static String recovering(int shard) {
    return "recoveringShard" + shard;
  }

  /** The vital that is there while that shard's sends put any {@link Pressure} on the node. */
  static String pressure(int shard) {
    return "pressureOfShard" + shard;
  }

  /** The vital that is there while the node keeps a diverged replica of that shard. */
  static String diverged(int shard) {
    return "divergedShard" + shard;
  }

  /** One replica's view of its group. */
  public record Seen(int node, int group, ReplicaStatus status) implements Encodable {
    boolean leads() {
      return status.leader() == node;
    }

    @Override
    public void encode(Encoder out) {
      out.number(node).number(group).number(status.leader()).number(status.term());
      out.number(status.commitIndex()).number(status.appliedIndex());
      out.number(status.lastTerm()).number(status.lastIndex()).bool(status.suspect());
      out.list(
          status.members(),
          (to, member) ->
              to.number(member.node())
                  .bool(member.voter())
                  .number(member.lagEntries())
                  .bool(member.active())
                  .bool(member.suspect())
                  .bool(member.overdue()));
      out.list(
          status.electorates(),
          (to, voters) -> to.list(voters, (each, voter) -> each.number(voter)));
    }

    static Seen decode(Decoder in) {
      return new Seen(
          in.smallNumber(),
          in.smallNumber(),
          new ReplicaStatus(
              in.smallNumber(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.number(),
              in.bool(),
              in.list(from ->
                  new ReplicaStatus.Member(
                      from.smallNumber(),
                      from.bool(),
                      from.number(),
                      from.bool(),
                      from.bool(),
                      from.bool())),
              in.list(from -> from.list(Decoder::smallNumber))));
    }
  }

  /**
   * What one replica of a shard does and holds.
   *
   * @param work a total, as {@link WorkMeter} counts it
   */
  record Usage(
      int node, int shard, long work, long heldBytes, SendMeter.Reading sends, BodyHealth bodies)
      implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.number(node).number(shard).number(work).number(heldBytes).value(sends).value(bodies);
    }

    static Usage decode(Decoder in) {
      return new Usage(
          in.smallNumber(),
          in.smallNumber(),
          in.number(),
          in.number(),
          SendMeter.Reading.decode(in),
          BodyHealth.decode(in));
    }
  }

  @Override
  public void encode(Encoder out) {
    out.number(node)
        .value(moment)
        .number(cpuMillis)
        .number(roomBytes)
        .bool(exhausted)
        .number(restorableRevision)
        .number(catalogLossNumber)
        .list(groups)
        .list(shards);
    out.list(vitals.entrySet(), (to, vital) -> to.text(vital.getKey()).number(vital.getValue()));
  }

  public static Report decode(Decoder in) {
    return new Report(
        in.smallNumber(),
        Moment.decode(in),
        in.number(),
        in.number(),
        in.bool(),
        in.number(),
        in.number(),
        in.list(Seen::decode),
        in.list(Usage::decode),
        decodeVitals(in));
  }

  private static SortedMap<String, Long> decodeVitals(Decoder in) {
    var vitals = new TreeMap<String, Long>();
    in.list(from -> Map.entry(from.text(), from.number()))
        .forEach(vital -> vitals.put(vital.getKey(), vital.getValue()));
    return vitals;
  }
}
