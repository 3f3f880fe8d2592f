package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Lets a backup read the bodies that a frozen index lists, though the stream goes on releasing
 * them. While it holds, released bodies stay in the body store.
 *
 * <p>It promises nothing: it lets go when it has held too much or too long, or the disk is full.
 * Checkpoints list what it holds, so a start drops that.
 */
public final class HeldBodies {
  /** What a read found. */
  public sealed interface Found {
    record Body(Bytes bytes) implements Found {}

    enum None implements Found {
      /** Released since, and no longer held. */
      RELEASED,
      /** Every replica lacks it. */
      LOST,
      /** Not to be had just now. */
      UNREADABLE
    }
  }

  private static final int MOST_PAGES = 32_768;
  private static final long LONGEST_MILLIS = 30_000;

  private final StreamContext context;
  private final BodyReader reader;
  private final BodyRepair bodyRepair;
  private final Filling filling;
  private final Map<PageId, Long> released = new LinkedHashMap<>();
  private long holds;
  private boolean isHolding;
  private boolean isSaved;

  HeldBodies(StreamContext context, BodyReader reader, BodyRepair bodyRepair, Filling filling) {
    this.context = context;
    this.reader = reader;
    this.bodyRepair = bodyRepair;
    this.filling = filling;
    var row = context.localTable().get(RowKind.HELD.key());
    if (row == null) return;
    isSaved = true;
    for (var in = new Decoder(row); in.remaining() > 0; )
      context.bodies().drop(PageId.decode(in), in.fixed64());
  }

  /** Ends any earlier hold. Returns what ends this one. */
  public Runnable hold() {
    letGo();
    isHolding = true;
    long hold = ++holds;
    Runnable end =
        () -> {
          if (holds == hold) letGo();
        };
    context.later(LONGEST_MILLIS, end);
    return end;
  }

  /** About the size of the live bodies, with those that are yet to be fetched. */
  public long liveBytes() {
    return context.storage().retainedBytes() + filling.bytesLeft();
  }

  /** The callback may run inside this call. */
  public void read(BodyRef ref, Consumer<Found> done) {
    if (context.isClosed()) done.accept(Found.None.UNREADABLE);
    else reader.read(ref, body -> done.accept(body == null ? whyNot(ref) : new Found.Body(body)));
  }

  private Found whyNot(BodyRef ref) {
    if (context.isClosed()) return Found.None.UNREADABLE;
    if (!context.index().holds(ref)) return Found.None.RELEASED;
    return bodyRepair.health().lost() > 0 ? Found.None.LOST : Found.None.UNREADABLE;
  }

  void release(PageId page, long slots) {
    if (isHolding && (released.size() >= MOST_PAGES || context.storage().isFull())) letGo();
    if (isHolding) {
      context.bodies().gaps().forget(page, slots);
      released.merge(page, slots, (some, more) -> some | more);
    } else {
      context.bodies().drop(page, slots);
    }
  }

  void letGo() {
    isHolding = false;
    if (!context.isClosed()) released.forEach(context.bodies()::drop);
    released.clear();
  }

  void save() {
    if (!released.isEmpty()) {
      var out = new Encoder(24 * released.size());
      released.forEach((page, slots) -> out.value(page).fixed64(slots));
      context.localTable().put(RowKind.HELD.key(), out.toBytes());
    } else if (isSaved) {
      context.localTable().delete(RowKind.HELD.key());
    }
    isSaved = !released.isEmpty();
  }
}
