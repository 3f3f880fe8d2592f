package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Gather;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One walk of {@link BodyRepair} over the gaps. It keeps as many batches under way as its {@link
 * Donors} take, and waits for the loop's budget for catching up.
 */
final class RepairPass {
  /**
   * What is left.
   *
   * @param lacking the nodes that have given none of it. Null if nothing is
   * @param unsure the nodes that have a copy of some of it, which they cannot read now
   * @param hadReadError whether this node may have one too
   * @param wasCutShort whether the disk ran out of room
   */
  record Outcome(
      @Nullable Set<Integer> lacking,
      Set<Integer> unsure,
      boolean hadReadError,
      @Nullable BodyRef example,
      boolean wasCutShort) {}

  private static final int PAGES_PER_SEEK = 128;
  private static final long PAUSE_MILLIS = 20;

  /** A fill's pause after each batch, while other replicas of its node work towards a vote. */
  private static final long GIVE_WAY_MILLIS = 250;

  /** A snapshot that never ends must not keep the other shards at two copies. */
  private static final long MOST_GIVING_WAY_MILLIS = 30_000;

  private final StreamContext context;
  private final BodyFetcher fetcher;
  private final BooleanSupplier isFilling;
  private final long timeoutMillis;
  private final long beganMillis;
  private final long readErrorsBefore;
  private final Consumer<Outcome> done;
  private final Gaps gaps;
  private final Donors donors;
  private final ArrayDeque<PageId> pages = new ArrayDeque<>();
  private final ArrayDeque<BodyRef> ahead = new ArrayDeque<>();
  private final Set<Integer> unsure = new TreeSet<>();
  private @Nullable Bytes position = RowKind.GAPS.key();
  private @Nullable Set<Integer> lacking;
  private @Nullable BodyRef example;
  private long underWayBytes;
  private long endedBytes;
  private long unpaidBytes;
  private boolean isStepDue;
  private boolean wasCutShort;

  private RepairPass(
      StreamContext context,
      BodyFetcher fetcher,
      BooleanSupplier isFilling,
      long timeoutMillis,
      Consumer<Outcome> done) {
    this.context = context;
    this.fetcher = fetcher;
    this.isFilling = isFilling;
    this.timeoutMillis = timeoutMillis;
    this.done = done;
    beganMillis = context.loop().nowMillis();
    readErrorsBefore = context.storage().readErrors();
    gaps = context.bodies().gaps();
    donors = new Donors(context, fetcher, this::resume);
  }

  static void begin(
      StreamContext context,
      BodyFetcher fetcher,
      BooleanSupplier isFilling,
      long timeoutMillis,
      Consumer<Outcome> done) {
    new RepairPass(context, fetcher, isFilling, timeoutMillis, done).step();
  }

  private void resume() {
    if (isStepDue || context.isClosed()) return;
    isStepDue = true;
    stepInTurn();
  }

  /** The budget counts steps, so small requests share one, or a late loop would all but stop. */
  private void stepInTurn() {
    if (unpaidBytes < context.settings().batchBytes()) {
      context.loop().inBackground(this::step);
    } else {
      unpaidBytes = 0;
      context.catchUp(this::step);
    }
  }

  /** A step is due from its start until it has nothing to do but wait for a batch. */
  private void step() {
    if (context.isClosed()) return;
    isStepDue = true;
    wasCutShort |= context.storage().isExhausted();
    if (wasCutShort || (ahead.isEmpty() && pages.isEmpty() && position == null)) {
      if (underWayBytes > 0) isStepDue = false;
      else end();
    } else if (context.storage().isBackedUp() || context.storage().arePagesBackedUp()) {
      context.later(PAUSE_MILLIS, this::step);
    } else if (ahead.isEmpty()) {
      listMore();
      context.cleanUpLater(0, this::step);
    } else if (hasRoom()) {
      int requestBytes = context.settings().requestBytes();
      mend(BacklogCursor.takeBatch(ahead, requestBytes, _ -> true));
    } else {
      isStepDue = false;
    }
  }

  /** It starts with one batch. On a full disk it stays at that, as the reserve was sized for. */
  private boolean hasRoom() {
    if (underWayBytes == 0) return true;
    return donors.haveRoom()
        && !context.storage().isFull()
        && underWayBytes < Math.min(endedBytes, 2 * context.settings().servingBytes());
  }

  private void listMore() {
    if (pages.isEmpty() && position != null) {
      pages.addAll(gaps.from(position, PAGES_PER_SEEK).keySet());
      position = pages.isEmpty() ? null : RowKind.after(RowKind.GAPS.key(pages.getLast()));
    }
    while (!pages.isEmpty() && ahead.size() <= BacklogCursor.MAX_BATCH_BODIES - PageId.SLOTS)
      list(pages.removeFirst());
  }

  private void list(PageId page) {
    long slots = gaps.slots(page);
    long held = context.index().heldSlots(page);
    if (!context.isPreparingSnapshot()) gaps.forget(page, ~held);
    else if ((slots & ~held) != 0) leave(List.of());
    for (long rest = slots & held; rest != 0; rest &= rest - 1) {
      var ref = context.index().find(page.subject(), page.sequenceOf(SlotPage.firstOf(rest)));
      if (ref != null) ahead.add(ref);
    }
  }

  /** This node's own copy is tried first: it may be cached, or its read may work this time. */
  private void mend(List<BodyRef> batch) {
    long bytes = context.settings().chargeFor(batch);
    underWayBytes += bytes;
    unpaidBytes += bytes;
    Gather.<BodyRef, @Nullable Bytes>all(
        batch,
        context.bodies()::read,
        own -> {
          if (context.isClosed()) return;
          var found = new ArrayList<BodyRef>();
          var bodies = new ArrayList<Bytes>();
          var wanted = new ArrayList<BodyRef>();
          for (int i = 0; i < batch.size(); i++) {
            var body = own.get(i);
            (body == null ? wanted : found).add(batch.get(i));
            if (body != null) bodies.add(body);
          }
          fetcher.keep(found, bodies, () -> fetch(wanted, bytes));
        });
  }

  private void fetch(List<BodyRef> wanted, long chargedBytes) {
    if (context.isClosed()) return;
    donors.fetch(wanted, timeoutMillis, result -> fetched(result, chargedBytes));
    if (givesWay()) context.later(GIVE_WAY_MILLIS, this::step);
    else stepInTurn();
  }

  private boolean givesWay() {
    return isFilling.getAsBoolean()
        && context.storage().areBulkPagesComing()
        && context.loop().nowMillis() - beganMillis < MOST_GIVING_WAY_MILLIS;
  }

  private void fetched(BodyFetcher.Result result, long chargedBytes) {
    if (context.isClosed()) return;
    if (!result.missing().isEmpty()) {
      example = result.missing().getFirst();
      leave(result.lackingNodes());
      unsure.addAll(result.unsureNodes());
    } else if (isFilling.getAsBoolean()) {
      context.replica().noteRebuilding();
    }
    // Copies that ran ahead of the disk would back the log up, and have sends refused.
    context
        .storage()
        .whenSynced(() -> {
          underWayBytes -= chargedBytes;
          endedBytes += chargedBytes;
          resume();
        });
  }

  private void leave(List<Integer> nodesWithout) {
    if (lacking == null) lacking = new TreeSet<>(nodesWithout);
    else lacking.retainAll(nodesWithout);
  }

  private void end() {
    if (wasCutShort) leave(List.of());
    boolean hadReadError = context.storage().readErrors() != readErrorsBefore;
    done.accept(new Outcome(lacking, unsure, hadReadError, example, wasCutShort));
  }
}
