package com.tidewell.tideq.cluster.usage;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Scope;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.directory.UsageRows;
import com.tidewell.tideq.cluster.directory.UsageSheet;
import com.tidewell.tideq.cluster.rpc.Job;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsageMeterTest {
  private static final long SETTLING_MILLIS = 20_000;

  private final TestCluster cluster = withATenant(new TestCluster(1, 3, 2));

  @Test
  void messagesAreCountedOnceThroughAFailoverAPowerCutAndTheirQueuesDeletion() {
    var jobs = cluster.create(1, "jobs");
    cluster.send(1, jobs, "first");
    cluster.simulation.runFor(SETTLING_MILLIS);
    cluster.send(1, jobs, "second");
    int leader = cluster.leader(TestCluster.shardOf(jobs));
    cluster.kill(leader);
    cluster.send(leader % 3 + 1, jobs, "third");
    cluster.start(leader);
    cluster.awaitReady();
    cluster.send(1, cluster.create(1, "brief"), "fourth");
    cluster.on(1, node -> node.directory().delete(ACCOUNT, "brief"));
    restartAll();

    assertThat(total().sent()).isEqualTo(4);
    assertThat(cluster.node(1).catalog().tables().deletedParts.sorted()).isEmpty();
  }

  @Test
  void callsOutlastAPowerCutWhileTheCatalogHasNoMajority() {
    cluster.kill(2, 3);
    count(1, 5);
    cluster.simulation.runFor(5_000);
    cluster.cutPower(1);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
    assertThat(total().calls()).isEqualTo(5);

    restartAll();
    assertThat(total().calls()).isEqualTo(5);
  }

  @Test
  void aNodeThatHasLostItsDiskCountsOn() {
    count(1, 5);
    cluster.simulation.runFor(SETTLING_MILLIS);
    cluster.kill(1);
    cluster.wipe(1);
    cluster.start(1);
    cluster.awaitReady();
    cluster.simulation.runFor(SETTLING_MILLIS);
    count(1, 2);

    assertThat(total().calls()).isEqualTo(7);
  }

  @Test
  void heldBytesAreSpreadOverTheirHoursWhichThenLeaveTheHeap() {
    cluster.send(1, cluster.create(1, "jobs"), "an order");
    count(2, 3);
    cluster.simulation.runFor(SETTLING_MILLIS);
    long bytes = cluster.node(1).backend(0).usage().storedBytes().get(ACCOUNT);

    cluster.simulation.runFor(150 * 60_000);

    assertThat(rows().get(1).counts().byteSeconds())
        .isPositive()
        .isEqualTo(bytes * HourOfUse.SECONDS);
    assertThat(total().calls()).isEqualTo(3);
    assertThat(cluster.node(1).catalog().tables().openUsage.sorted()).hasSizeLessThan(3);
  }

  @Test
  void aBackupBringsUsageToANewClusterAndAddsNoneToItsOwn() {
    count(1, 5);
    cluster.send(1, cluster.create(1, "jobs"), "an order");
    cluster.simulation.runFor(SETTLING_MILLIS);
    var saved = cluster.on(1, node -> node.admin().backups().save(Backups.Cursor.START)).page();
    var page = BackupPage.decode(new Decoder(saved.toBytes()));
    var fresh = new TestCluster(2, 3, 1);

    for (var target : List.of(cluster, fresh, fresh)) {
      target.on(2, node -> node.admin().backups().restore(page, false));
      assertThat(rowsOf(target)).isNotEmpty().isEqualTo(page.tenants().getFirst().usage());
    }
  }

  @Test
  void aDestroyedTenantsRowsAreDroppedAfterTheirTime() {
    count(1, 5);
    cluster.simulation.runFor(85 * 60_000);
    cluster.on(1, node -> node.tenants().remove("orders"));
    var catalog = cluster.node(1).catalog();
    assertThat(catalog.tables().usageEnds.get(ACCOUNT)).isEqualTo(45 * 86_400L);
    assertThat(total().calls()).isEqualTo(5);

    var nearlyOver = List.of(catalog.tables().usageEnds.put(ACCOUNT, 5L));
    cluster.on(
        1,
        node ->
            Job.<Long>start(
                node.loop(),
                job -> catalog.write(job, catalog.revision(), nearlyOver, job::succeed)));

    assertThat(total().calls()).isZero();
    assertThat(catalog.tables().usageEnds.sorted()).isEmpty();
  }

  @Test
  void anHeirOfTheAccountIsBilledForNothingOfItsLastTenant() {
    cluster.send(1, cluster.create(1, "jobs"), "an order");
    count(1, 5);
    cluster.simulation.runFor(SETTLING_MILLIS);
    // This node's calls reach the catalog only after the heir has come.
    cluster.network.isolate(3);
    count(3, 2);
    cluster.simulation.runFor(5_000);
    cluster.kill(3);
    cluster.network.heal();
    cluster.on(1, node -> node.tenants().remove("orders"));
    cluster.simulation.runFor(SETTLING_MILLIS);

    var key = new TenantKey("HEIR", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("heir", ACCOUNT), key));
    count(2, "heir", 100);
    cluster.start(3);
    cluster.awaitReady();

    for (long millis : List.of(SETTLING_MILLIS, 90 * 60_000L)) {
      cluster.simulation.runFor(millis);
      assertThat(totalOf("orders")).extracting(Counts::calls, Counts::sent).containsExactly(7L, 1L);
      assertThat(totalOf("heir")).isEqualTo(new Counts(100, 100, 0, 0, 0, 0));
    }
    cluster.on(1, node -> node.tenants().remove("heir"));
    assertThat(totalOf("orders").calls()).isEqualTo(7);
  }

  @Test
  void fortyFiveWholeDaysAreKeptBesidesToday() {
    var days = new UsageSheet();
    for (int day = 0; day < 50; day++) days.add(ACCOUNT, 24L * day, new Counts(1, 1, 0, 0, 0, 0));

    assertThat(new UsageRows(cluster.node(1).catalog()).addingToDays(ACCOUNT, "orders", days))
        .hasSize(46);
  }

  @Test
  @KnownBug(
      "An old queue that is widened onto an unused shard is not billed for its first messages there")
  void anOldQueuesFirstMessageOnAnUnusedShardIsBilled() {
    cluster.create(1, "jobs");
    cluster.simulation.runFor(SETTLING_MILLIS);
    cluster.running().forEach(id -> cluster.setWallClockBy(id, 25 * 3_600_000L));
    cluster.simulation.runFor(SETTLING_MILLIS);

    Queue wide =
        cluster.on(1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(2)));
    cluster.on(1, node -> node.queues().call(wide, wide.parts().getLast(), cluster.sendOf("job")));

    assertThat(total().sent()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"20, false", "-20, false", "20, true", "-72, true"})
  void oneWrongClockBillsNoOtherHour(int hours, boolean startsBesideOneNode) {
    var jobs = cluster.create(1, "jobs");
    cluster.send(1, jobs, "first");
    cluster.simulation.runFor(SETTLING_MILLIS);
    long hour = rows().getFirst().hour();

    cluster.setWallClockBy(1, hours * 3_600_000L);
    if (startsBesideOneNode) {
      cluster.kill(1);
      cluster.start(1);
      cluster.awaitReady();
      cluster.kill(1, 3);
      cluster.start(1);
      cluster.simulation.runFor(SETTLING_MILLIS);
    }
    cluster.passLead(TestCluster.shardOf(jobs), 1);
    cluster.send(2, jobs, "second");
    cluster.simulation.runFor(SETTLING_MILLIS);
    if (startsBesideOneNode) cluster.start(3);

    assertThat(total().sent()).isEqualTo(2);
    assertThat(rows()).extracting(HourOfUse::hour).containsExactly(hour);
  }

  @Test
  void aLoneNodeBillsWhileAnotherHasJoinedAndNotStarted() {
    var lone = withATenant(new TestCluster(1, 1, 1));
    lone.on(1, node -> node.admin().addNode(TestCluster.founder(2, "").asMember()));

    lone.send(1, lone.create(1, "jobs"), "an order");
    lone.simulation.runFor(SETTLING_MILLIS);

    var rows = lone.on(1, node -> node.usage().read(null, 0, 0, Long.MAX_VALUE)).rows();
    assertThat(rows).extracting(row -> row.counts().sent()).containsExactly(1L);
  }

  private Counts totalOf(String tenant) {
    return cluster.on(2, node -> node.usage().read(tenant, 0, 0, Long.MAX_VALUE)).rows().stream()
        .map(HourOfUse::counts)
        .reduce(Counts.NONE, Counts::plus);
  }

  private static TestCluster withATenant(TestCluster cluster) {
    var key = new TenantKey("KEY", Bytes.utf8("sealed"), ACCOUNT, Scope.ALL, 0, TenantKey.NEVER);
    cluster.on(1, node -> node.tenants().create(new Tenant("orders", ACCOUNT), key));
    return cluster;
  }

  private void count(int node, long calls) {
    count(node, "orders", calls);
  }

  private void count(int node, String tenant, long calls) {
    cluster.on(
        node,
        backend ->
            backend
                .usage()
                .add(
                    Map.of(
                        new UsageBook.Payer(ACCOUNT, tenant),
                        new Counts(calls, calls, 0, 0, 0, 0))));
  }

  private void restartAll() {
    List.of(1, 2, 3).forEach(cluster::cutPower);
    cluster.start(1, 2, 3);
    cluster.awaitReady();
  }

  private Counts total() {
    cluster.simulation.runFor(SETTLING_MILLIS);
    return rows().stream().map(HourOfUse::counts).reduce(Counts.NONE, Counts::plus);
  }

  private List<HourOfUse> rows() {
    return rowsOf(cluster);
  }

  private static List<HourOfUse> rowsOf(TestCluster cluster) {
    return cluster.on(2, node -> node.usage().read(null, 0, 0, Long.MAX_VALUE)).rows();
  }
}
