package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.storage.NodeStorage;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A machine and a copy joined directly, to reach pages and horizons that need many writes. */
class CatalogCopyTest {
  private static final int PAGE_BYTES = 256 << 10;

  private final Simulation simulation = new Simulation(1);
  private final SimDisk disk = new SimDisk(simulation);
  private final CatalogMachine machine = new CatalogMachine(Runnable::run);
  private Tables tables;
  private CatalogCopy copy;

  CatalogCopyTest() {
    var process = new SimProcess(simulation);
    var own = new SimDisk(simulation).mount(process);
    NodeStorage.format(own);
    machine.load(
        NodeStorage.open(own, StorageSettings.tiny()).attach(0, process.newLoop()).pages(16));
    boot(true);
  }

  private void boot(boolean format) {
    var process = new SimProcess(simulation);
    var mounted = disk.mount(process);
    if (format) NodeStorage.format(mounted);
    tables = new Tables();
    copy =
        new CatalogCopy(
            NodeStorage.open(mounted, StorageSettings.tiny()),
            process.newLoop(),
            tables,
            PAGE_BYTES);
    copy.load();
  }

  @CanIgnoreReturnValue
  private boolean write(long asOf, Edit edit) {
    return machine.apply(new Command.Write(asOf, List.of(edit), Allowance.UNLIMITED)).written();
  }

  private void put(long account, String name) {
    write(machine.revision(), tables.accounts.put(account, new Tenant(name, account)));
  }

  private void remove(long account) {
    write(machine.revision(), tables.accounts.remove(account));
  }

  private void churnPastTheHorizon() {
    for (long account = 1_000; account <= 1_001 + CatalogMachine.KEPT_REMOVALS; account++)
      remove(account);
  }

  @CanIgnoreReturnValue
  private boolean takePage() {
    var page = machine.changes(copy.nextPoll(false), PAGE_BYTES);
    copy.take(page);
    simulation.<Boolean>await(done -> copy.whenDurable(() -> done.accept(true)));
    return page.complete();
  }

  private void catchUp() {
    while (!takePage()) {}
  }

  @Test
  void pagesForAThousandNodesAtOnceFitTheSmallestHeap() {
    for (long account = 1; account <= 5_000; account++) put(account, "x".repeat(60) + account);

    var page = machine.changes(copy.nextPoll(false), CatalogServer.pageBytes(4_000, PAGE_BYTES));

    assertThat(page.complete()).isFalse();
    assertThat(1_000L * page.toBytes().length()).isLessThan(10 << 20);
  }

  @Test
  void lateWriteCannotBringBackAKeyThatCameAndWent() {
    var creation = tables.accounts.put(1L, new Tenant("acme", 1));
    assertThat(write(0, creation)).isTrue();
    remove(1);
    assertThat(write(0, creation)).isFalse();

    churnPastTheHorizon();

    assertThat(write(0, creation)).isFalse();
    assertThat(write(machine.revision(), creation)).isTrue();
  }

  @Test
  void copyBehindTheHorizonReloadsAndLosesWhatWasRemoved() {
    put(1, "kept");
    put(2, "removed");
    catchUp();
    remove(2);
    churnPastTheHorizon();
    put(3, "new");

    catchUp();

    assertThat(tables.accounts.sorted())
        .isEqualTo(Map.of(1L, new Tenant("kept", 1), 3L, new Tenant("new", 3)));
  }

  @Test
  void reloadRemovesMoreThanFitsOneRecordOfTheLog() {
    var names = IntStream.range(0, 45_000).mapToObj(i -> "x".repeat(1_000) + i).toList();
    names.forEach(name -> write(machine.revision(), tables.tenants.put(name, 1L)));
    catchUp();
    names.forEach(name -> write(machine.revision(), tables.tenants.remove(name)));

    catchUp();

    assertThat(tables.tenants.sorted()).isEmpty();
  }

  @Test
  void reloadCutShortByAPowerCutKeepsOldKeysReadableAndIsDoneAgain() {
    put(0, "removed");
    catchUp();
    remove(0);
    churnPastTheHorizon();
    for (long account = 1; account <= 300; account++) put(account, "x".repeat(2_000));
    assertThat(takePage()).isFalse();

    disk.cutPower();
    boot(false);
    assertThat(tables.accounts.get(0L)).isEqualTo(new Tenant("removed", 0));
    assertThat(copy.wholeRevision()).isZero();
    catchUp();

    assertThat(tables.accounts.sorted()).hasSize(300).doesNotContainKey(0L);
    assertThat(copy.wholeRevision()).isEqualTo(machine.revision());
  }

  @Test
  void firstPagesAreNoCopyToServeFromButLaterOnesLeaveItOne() {
    for (boolean hasBeenWhole : List.of(false, true)) {
      for (long account = 1; account <= 300; account++) put(account, "x".repeat(2_000));
      assertThat(takePage()).isFalse();
      assertThat(copy.hasBeenWhole()).isEqualTo(hasBeenWhole);

      disk.cutPower();
      boot(false);
      assertThat(copy.hasBeenWhole()).isEqualTo(hasBeenWhole);
      catchUp();
      assertThat(copy.hasBeenWhole()).isTrue();
    }
  }
}
