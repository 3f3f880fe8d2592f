package com.tidewell.tideq.cluster.control;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.AdminKeys;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueName;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.catalog.Topology;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.cluster.recovery.Bequests;
import com.tidewell.tideq.cluster.recovery.UnsafeRecovery;
import com.tidewell.tideq.cluster.retry.RecentCalls;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What operators can ask, for one loop. */
public final class LaneAdmin implements Admin {
  private static final int COMPARISONS = 3;
  private static final long COMPARISON_PAUSE_MILLIS = 2_000;

  private final Loop loop;
  private final Catalog catalog;
  private final Tables tables;
  private final Topology topology;
  private final QueueIndex index;
  private final Control control;
  private final Roster roster;
  private final ShardAdder shardAdder;
  private final RecentCalls recent;
  private final Repairs repairs;
  private final UnsafeRecovery unsafeRecovery;
  private final BusyQueues busyQueues;
  private final Backups backups;
  private final Orphans orphans;
  private final BackupDesk backupDesk;

  /** Tenants can ask for these, and each calls every node. */
  private final SharedRounds<List<Integer>> confirmations =
      new SharedRounds<>(() -> confirm(Set.of()));

  public LaneAdmin(
      Loop loop,
      Catalog catalog,
      QueueIndex index,
      Control control,
      Backups backups,
      Orphans orphans,
      BackupDesk backupDesk) {
    this.backupDesk = backupDesk;
    this.orphans = orphans;
    this.backups = backups;
    this.loop = loop;
    this.catalog = catalog;
    this.tables = catalog.tables();
    this.topology = catalog.topology();
    this.index = index;
    this.control = control;
    busyQueues = new BusyQueues(catalog, index);
    recent = new RecentCalls(loop, catalog);
    roster = new Roster(catalog);
    shardAdder = new ShardAdder(catalog, control);
    repairs = new Repairs(loop, catalog, control);
    unsafeRecovery = new UnsafeRecovery(catalog, control);
  }

  @Override
  public CompletableFuture<Queue> queue(String tenant, String name) {
    return Job.start(
        loop,
        job ->
            catalog.sync(
                job,
                () -> {
                  var account = tables.tenants.get(tenant);
                  var entry =
                      account == null ? null : tables.queues.get(new QueueName(account, name));
                  if (entry == null) {
                    job.refuse(account == null ? Refusal.NO_SUCH_TENANT : Refusal.NO_SUCH_QUEUE);
                  } else {
                    job.succeed(entry.queue());
                  }
                }));
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return Job.start(
        loop,
        Census.PATIENCE_MILLIS,
        job ->
            control.surveyAroundCuts(
                job,
                topology.members().stream().map(Member::id).toList(),
                survey -> job.succeed(survey.status(topology, busyQueues.in(survey)))));
  }

  @Override
  public CompletableFuture<List<Integer>> awaitEveryNode(Set<Integer> goneNodes) {
    return goneNodes.isEmpty() ? confirmations.join() : confirm(goneNodes);
  }

  private CompletableFuture<List<Integer>> confirm(Set<Integer> goneNodes) {
    return Job.start(
        loop,
        Census.PATIENCE_MILLIS,
        job -> new Confirmation(catalog, control, job).run(goneNodes));
  }

  @Override
  public List<String> namedAliases() {
    return index.namedAliases();
  }

  @Override
  public ClusterStatus.NodeStatus self() {
    var member = topology.member(control.self());
    return new ClusterStatus.NodeStatus(
        control.self(),
        member == null ? "" : member.endpoint(),
        true,
        false,
        control.cpuMillis(),
        control.vitals());
  }

  @Override
  public Backups backups() {
    return backups;
  }

  @Override
  public CompletableFuture<SavedQueue.Page> readBackup(SavedQueue queue, Bytes token) {
    return Job.start(loop, job -> backupDesk.read(job, queue, token));
  }

  @Override
  public String backupProblem() {
    var standing = backupDesk.standing();
    return standing == null ? "" : standing.problem();
  }

  @Override
  public CompletableFuture<Bytes> backupSetting() {
    return Job.start(loop, backupDesk::read);
  }

  @Override
  public CompletableFuture<Boolean> replaceBackup(Bytes seen, Bytes next) {
    return Job.start(loop, job -> backupDesk.replace(job, seen, next));
  }

  @Override
  public Orphans orphans() {
    return orphans;
  }

  @Override
  public long smallestNodesBytes(NodeMemory.Share share) {
    return NodeMemory.beside(NodeMemory.Share.CATALOG, catalog.usage().limitBytes(), share);
  }

  @Override
  public boolean mayHaveInherited(long heir, long former, long lossMark) {
    return new Bequests(catalog).mayInclude(heir, former, lossMark);
  }

  @Override
  public long lossMark() {
    return Bequests.lossMark(catalog);
  }

  @Override
  public boolean isSlow() {
    return control.isSlow();
  }

  @Override
  public boolean isReady() {
    return control.isReady();
  }

  @Override
  public List<NodeLoad> nodes() {
    return roster.loads();
  }

  @Override
  public List<Member> locatedNodes() {
    return catalog.topology().locatedNodes();
  }

  @Override
  public boolean hasJoined(int node) {
    return catalog.topology().hasJoined(node);
  }

  @Override
  public CompletableFuture<Member> addNode(Member node) {
    return Job.start(loop, job -> catalog.sync(job, () -> roster.add(job, node)));
  }

  @Override
  public CompletableFuture<Member> setDraining(
      int node, boolean draining, @Nullable CallStamp call) {
    var role = draining ? Member.Role.DRAINING : Member.Role.ACTIVE;
    return Job.start(
        loop,
        job ->
            recent.attempt(
                job,
                AdminKeys.ACCOUNT,
                call,
                (part, attempt) -> roster.assign(part, node, role, attempt)));
  }

  @Override
  public CompletableFuture<Member> removeNode(int node) {
    return Job.start(
        loop,
        job -> {
          var member = topology.member(node);
          // Its peers may cut this node off before its copy shows the change.
          if (member != null && node == control.self()) {
            var removed = member.withRole(Member.Role.REMOVED);
            catalog.revocations().whenRemoved(() -> job.resume(() -> job.succeed(removed)));
          }
          recent.attempt(
              job,
              AdminKeys.ACCOUNT,
              null,
              (part, attempt) -> roster.assign(part, node, Member.Role.REMOVED, attempt));
        });
  }

  @Override
  public int shards() {
    return topology.shards();
  }

  @Override
  public int shardsToAdd() {
    return shardAdder.advised();
  }

  @Override
  public CompletableFuture<Integer> addShards(int total) {
    return Job.start(loop, job -> shardAdder.raiseTo(job, total));
  }

  @Override
  public CompletableFuture<List<String>> obstaclesToStop(int node) {
    return Job.start(
        loop,
        Census.PATIENCE_MILLIS,
        job -> {
          if (topology.member(node) == null) {
            job.reject("There is no node %d.", node);
            return;
          }
          var peers =
              topology.shardsOn(node).stream()
                  .flatMap(shard -> topology.placement(shard).hosts().stream())
                  .distinct()
                  .toList();
          control.surveyAroundCuts(
              job,
              peers,
              survey ->
                  control.probe(
                      job,
                      survey.linksToProbe(node),
                      working -> {
                        var obstacles = survey.obstaclesToStop(node, topology, working);
                        job.succeed(
                            obstacles.isEmpty() ? survey.unreadyHeirs(node, topology) : obstacles);
                      }));
        });
  }

  @Override
  public CompletableFuture<Long> vouchForDisk(int node) {
    return Job.start(
        loop,
        job -> {
          if (topology.member(node) == null) job.reject("There is no node %d.", node);
          else control.survey(job, List.of(node), survey -> repairs.vouch(job, node, survey));
        });
  }

  @Override
  public CompletableFuture<List<Integer>> finalizeUpgrade(Set<Integer> goneNodes) {
    return Job.start(
        loop, Census.PATIENCE_MILLIS, job -> new Finalizer(catalog, control).run(job, goneNodes));
  }

  @Override
  public CompletableFuture<List<Comparison>> verify(int shard) {
    return Job.start(
        loop, Admin.VERIFY_MILLIS + Job.PATIENCE_MILLIS, job -> verify(job, shard, COMPARISONS));
  }

  /** A lead or a replica that moves cuts a comparison short, so it is then begun again. */
  private void verify(Job<List<Comparison>> job, int shard, int tries) {
    surveyShard(
        job,
        shard,
        survey -> {
          Runnable again =
              () ->
                  loop.schedule(
                      COMPARISON_PAUSE_MILLIS,
                      () -> job.resume(() -> verify(job, shard, tries - 1)));
          if (!survey.isLed(shard)) {
            if (tries > 1) again.run();
            else job.refuse(Refusal.UNAVAILABLE);
            return;
          }
          var hosts = topology.placement(shard).hosts();
          Consumer<List<Comparison>> judge =
              found -> {
                boolean wasCutShort =
                    found.stream().anyMatch(each -> each.index() == 0)
                        || !hosts.equals(topology.placement(shard).hosts());
                if (tries > 1
                    && wasCutShort
                    && found.stream().allMatch(each -> each.different().isEmpty())) again.run();
                else job.succeed(found);
              };
          repairs.verify(job.part(judge, job::fail), shard, survey);
        });
  }

  @Override
  public CompletableFuture<List<Remnant>> previewLoss(Loss loss) {
    return Job.start(
        loop, job -> surveyLoss(job, loss, survey -> unsafeRecovery.preview(job, loss, survey)));
  }

  @Override
  public CompletableFuture<List<Integer>> acceptLoss(Loss loss, Set<String> keep) {
    var known = unsafeRecovery.history(loss.shard());
    return Job.start(
        loop,
        job ->
            surveyLoss(job, loss, survey -> unsafeRecovery.accept(job, loss, keep, known, survey)));
  }

  @Override
  public CompletableFuture<Long> deleteLostMessages(int shard) {
    return Job.start(
        loop, job -> surveyShard(job, shard, survey -> repairs.deleteLost(job, shard, survey)));
  }

  private void surveyLoss(Job<?> job, Loss loss, Consumer<Survey> next) {
    int from = loss.fromNode();
    if (from != 0 && topology.peerAddress(from) == null) job.reject("There is no node %d.", from);
    else surveyShard(job, loss.shard(), from == 0 ? Set.of() : Set.of(from), next);
  }

  private void surveyShard(Job<?> job, int shard, Consumer<Survey> next) {
    surveyShard(job, shard, Set.of(), next);
  }

  private void surveyShard(Job<?> job, int shard, Set<Integer> others, Consumer<Survey> next) {
    if (shard < CATALOG || shard >= topology.shards()) {
      job.reject(
          "There is no shard %d. They are numbered from 0 to %d.", shard, topology.shards() - 1);
    } else {
      var nodes = new LinkedHashSet<>(topology.placement(shard).hosts());
      nodes.addAll(others);
      control.surveyAroundCuts(job, nodes, next);
    }
  }
}
