package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.placement.Cells;
import com.tidewell.tideq.raft.MemoryPages;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget, as the catalog's machine applies it. */
class LedgerTest {
  private static final QueueSettings PLAIN =
      QueueSettings.plain(new Rules(false, 60, 10, null), 30, 1024);

  private final Tables tables = new Tables();
  private final MemoryPages pages = new MemoryPages();
  private final CatalogMachine machine = new CatalogMachine(Runnable::run);
  private Allowance allowance = new Allowance(100_000, 500, 500);

  LedgerTest() {
    machine.load(pages);
  }

  private Edit queue(long account, int number, QueueEntry.Phase phase) {
    var name = "queue-of-an-ordinary-name-" + number;
    var queue =
        new Queue(Queue.NO_ID, account, name, 0, List.of(new Part(0, 0)), List.of(), PLAIN, 0, 0);
    return tables.queues.put(QueueName.of(queue), new QueueEntry(phase, queue));
  }

  private Edit queue(long account, int number) {
    return queue(account, number, QueueEntry.Phase.CONFIGURING);
  }

  private Bytes write(Edit edit) {
    return new Command.Write(machine.revision(), List.of(edit), allowance).toBytes();
  }

  private Answer.Confirmed apply(Bytes command) {
    return machine.apply(Command.decode(new Decoder(command)));
  }

  private boolean isTaken(Edit edit) {
    return apply(write(edit)).written();
  }

  private static Edit removalOf(Edit edit) {
    return new Edit(edit.key(), Bytes.EMPTY);
  }

  private void budgetOf(long nodeBytes, Tables stated) {
    var founders =
        IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, "peer" + id, "", "", "", Member.Role.ACTIVE))
            .toList();
    long ownBytes = CatalogSizes.budgetFor(nodeBytes);
    allowance =
        new CatalogBudget(
                1, ownBytes, stated, new Topology(founders, List.of(), 3, Cells.UNBOUNDED, stated))
            .allowance();
  }

  @Test
  void lateCopyOfARefusedWriteDoesNothingOnceThereIsRoom() {
    int number = 0;
    while (isTaken(queue(1, number))) number++;
    var refused = write(queue(1, number));
    assertThat(apply(refused).overBudget()).isTrue();
    assertThat(isTaken(removalOf(queue(1, 0)))).isTrue();

    assertThat(apply(refused).written()).isFalse();
    assertThat(isTaken(queue(1, number))).isTrue();
  }

  @Test
  void catalogOfTheFirstFormatLoadsOverItsLimitAndCanOnlyShrinkButForOperators() {
    for (int i = 0; i < 300; i++) {
      var old = new Encoder(64).u8(1).number(machine.revision()).list(List.of(queue(1, i)));
      assertThat(apply(old.toBytes()).written()).isTrue();
    }
    machine.save();
    machine.load(pages);

    assertThat(isTaken(queue(1, 300))).isFalse();
    assertThat(isTaken(queue(1, 0, QueueEntry.Phase.SETTLED))).isTrue();
    assertThat(isTaken(queue(1, 0, QueueEntry.Phase.DELETING))).isTrue();
    assertThat(isTaken(tables.accounts.put(2L, new Tenant("late", 2)))).isTrue();
    for (int i = 0; i < 250; i++) assertThat(isTaken(removalOf(queue(1, i)))).isTrue();
    assertThat(isTaken(queue(2, 0))).isTrue();
  }

  @Test
  void aSnapshotThatIsReadInStepsHoldsTheSame() {
    allowance = new Allowance(1 << 30, 500, 500);
    for (int i = 0; i < 1_000; i++) assertThat(isTaken(queue(1 + i % 3, i))).isTrue();
    machine.save();
    var steps = new ArrayDeque<Runnable>();
    var other = new CatalogMachine(steps::add);
    other.load(new MemoryPages());
    other.prepare(pages, 1, () -> fail("it was cancelled")).run();

    var _ = other.prepare(pages, 1, () -> other.load(pages));
    assertThat(other.revision()).isZero();
    while (!steps.isEmpty()) steps.remove().run();

    assertThat(other.revision()).isEqualTo(machine.revision());
    assertThat(other.usedBytes(allowance)).isEqualTo(machine.usedBytes(allowance));
  }

  @Test
  void operatorsAreRefusedAtTheLimit() {
    long account = 1;
    while (account < 1_000 && isTaken(tables.accounts.put(account, new Tenant("t", account))))
      account++;

    assertThat(account).isEqualTo(201);
  }

  @Test
  void defaultNodesHoldTheQueuesOfThreeThousandTenantsAndAsManyOfOne() {
    budgetOf(4096L << 20, tables);

    for (int i = 0; i < 60_000; i++) assertThat(isTaken(queue(1 + i % 3_000, i))).isTrue();
    for (int i = 0; i < 60_000; i++) assertThat(isTaken(queue(9_999, i))).isTrue();
  }

  @Test
  void theSmallestNodeSetsTheLimit() {
    var edit = tables.budgets.put(3, 12_345L);
    tables.show(new CatalogEntry(edit.key(), 1, edit.value()));

    budgetOf(4096L << 20, tables);

    assertThat(allowance.limitBytes()).isEqualTo(12_345);
  }
}
