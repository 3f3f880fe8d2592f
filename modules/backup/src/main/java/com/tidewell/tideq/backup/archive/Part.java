package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.log.Lineage;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.stream.BodyRef;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's share of a cut.
 *
 * @param reachedMillis its log time, which runs on after the last entry
 * @param lineage of its last term alone
 * @param rows to be applied in order: a base of all pages, and then their changes
 * @param baseBytes the size of that base
 * @param bodies they hold every body that the pages list, and dead ones too
 * @param lost the exceptions: bodies that no replica had
 */
public record Part(
    int group,
    SnapshotPoint point,
    long reachedMillis,
    Lineage lineage,
    List<Run> rows,
    long baseBytes,
    List<Run> bodies,
    List<BodyRef> lost,
    @Nullable Repack repack)
    implements Encodable {
  /** Those that a restore reads. */
  public List<Run> runs() {
    return Stream.concat(rows.stream(), bodies.stream()).toList();
  }

  /** Also those that a later part may come to need. */
  public List<Run> keptRuns() {
    return Stream.concat(rows.stream(), keptBodies().stream()).toList();
  }

  public List<Run> keptBodies() {
    return repack == null
        ? bodies
        : Stream.concat(bodies.stream(), repack.runs().stream()).toList();
  }

  public boolean isOfStream() {
    return group != Groups.CATALOG && group == Groups.stream(Groups.shardOf(group));
  }

  @Override
  public void encode(Encoder out) {
    out.number(group).value(point).number(reachedMillis).value(lineage);
    out.list(rows).number(baseBytes).list(bodies).list(lost).bool(repack != null);
    if (repack != null) out.value(repack);
  }

  public static Part decode(Decoder in) {
    return new Part(
        in.smallNumber(),
        SnapshotPoint.decode(in),
        in.number(),
        Lineage.decode(in),
        in.list(Run::decode),
        in.number(),
        in.list(Run::decode),
        in.list(BodyRef::decode),
        in.bool() ? Repack.decode(in) : null);
  }
}
