package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.GroupStorage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bodies that a snapshot has left for later, on the strength of {@link Pledges}. They are
 * {@link Gaps} like any others, so {@link BodyRepair} fetches them and nobody takes this replica
 * for a full copy. This keeps their size, for the node's room and for the operator.
 */
final class Filling {
  private static final Logger LOG = LoggerFactory.getLogger(Filling.class);
  private static final long TICK_MILLIS = 1_000;

  private final StreamContext context;
  private final BodyRepair bodyRepair;
  private final Gaps gaps;

  /** All that have been left since there last were none. */
  private long bodies;

  private long bytes;
  private long promisedBytes;
  private long mostBytesLeft;
  private long mostSinceMillis;
  private boolean isTicking;

  Filling(StreamContext context, BodyRepair bodyRepair) {
    this.context = context;
    this.bodyRepair = bodyRepair;
    gaps = context.bodies().gaps();
    var row = context.localTable().get(RowKind.FILLING.key());
    if (row == null) return;
    var in = new Decoder(row);
    bodies = in.number();
    bytes = in.number();
    report();
  }

  boolean isUnderWay() {
    return bodies > 0;
  }

  long bytesLeft() {
    return bodies == 0 ? 0 : (long) ((double) bytes / bodies * gaps.count());
  }

  /** Takes the room for a stream of that size, if the node has it. A vote is hard to take back. */
  boolean tryToBegin(long streamBytes) {
    // A replica that was merely behind may hold more than that, much of it released by now.
    long wantedBytes = Math.max(0, streamBytes - context.storage().retainedBytes());
    if (wantedBytes + streamBytes / 8 > context.storage().unexpectedRoomBytes()) return false;
    LOG.info(
        "Group {} will vote first, and then fetch what it lacks of {} bytes",
        context.group(),
        streamBytes);
    promisedBytes = wantedBytes;
    report();
    return true;
  }

  /** These must be lacking. */
  void leave(List<BodyRef> refs) {
    for (var ref : refs) {
      open(PageId.of(ref.subject(), ref.sequence()), 1L << PageId.slotOf(ref.sequence()));
      bytes += GroupStorage.copyBytes(ref.bodyBytes());
    }
    if (!refs.isEmpty()) save();
  }

  /** Leaves those of its bodies that this node lacks. */
  void leave(IndexPage page) {
    long lacking = page.filled() & context.bodies().lackingSlots(page.id());
    if (lacking == 0) return;
    open(page.id(), lacking);
    for (long rest = lacking; rest != 0; rest &= rest - 1)
      bytes += GroupStorage.copyBytes(page.bodyBytes(SlotPage.firstOf(rest)));
    save();
  }

  private void open(PageId page, long slots) {
    gaps.open(page, slots);
    bodies += Long.bitCount(slots);
  }

  private void save() {
    var row = new Encoder(20).number(bodies).number(bytes);
    context.localTable().put(RowKind.FILLING.key(), row.toBytes());
  }

  private void tick() {
    isTicking = false;
    if (!context.isPreparingSnapshot()) {
      promisedBytes = 0;
      if (!isUnderWay() || bodyRepair.health().isFullCopy()) {
        end();
        return;
      }
    }
    report();
  }

  private void report() {
    long nowMillis = context.loop().nowMillis();
    long left = Math.max(promisedBytes, bytesLeft());
    if (left >= mostBytesLeft) {
      mostBytesLeft = left;
      mostSinceMillis = nowMillis;
    }
    double millisPerByte =
        (double) (nowMillis - mostSinceMillis) / Math.max(1, mostBytesLeft - left);
    context.storage().expect(new GroupStorage.Expected(left, (long) (left * millisPerByte)));
    if (!isTicking) context.later(TICK_MILLIS, this::tick);
    isTicking = true;
  }

  /** Any gap that is left counts as damage from here on. */
  void end() {
    bodies = 0;
    bytes = 0;
    mostBytesLeft = 0;
    context.localTable().delete(RowKind.FILLING.key());
    context.storage().expect(GroupStorage.Expected.NOTHING);
  }
}
