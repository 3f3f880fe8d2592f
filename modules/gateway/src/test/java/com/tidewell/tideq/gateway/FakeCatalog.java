package com.tidewell.tideq.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Directory;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.api.Orphans;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueRoute;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.api.SavedQueue;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.api.retry.Trace;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.NodeMemory;
import com.tidewell.tideq.gateway.settings.QueueName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A catalog in memory, with a node's copy of it that a test can leave behind. */
final class FakeCatalog implements Directory, Admin {
  /** The attempt that is said to hold a claim. */
  long claimant;

  static final AccessKey TENANT = new AccessKey("TENANTKEY", "tenant-secret", 111122223333L);
  static final AccessKey STRANGER = new AccessKey("STRANGERKEY", "stranger-secret", 444455556666L);

  private final Map<QueueName, Queue> current = new HashMap<>();
  private final Map<QueueName, Queue> staleCopy = new HashMap<>();
  private long lastSubject;

  /** The keys of the sends that the deleted queue with the last subject has stored. */
  List<DedupKey> formerSends = List.of();

  /** How much memory the latest call was said to pin. */
  long pinnedBytes;

  int listings;

  /** Of each update and deletion. */
  final List<CallStamp> stamps = new ArrayList<>();

  final List<CallStamp> creations = new ArrayList<>();

  /** When any name is said to have been deleted. */
  long deletedSeconds;

  /** The purges of a deleted queue whose subject was 1. */
  List<DedupKey> formerPurges = List.of();

  /** And its receives. */
  List<Call.Receive> formerReceives = List.of();

  /** Until it is done, a question about its receives waits. */
  CompletableFuture<Boolean> formerAnswer = completedFuture(true);

  long deletionSignedSeconds = Long.MAX_VALUE;

  /** When updates are said to be made. */
  long nowSeconds;

  /** If set, what any name leads to, with nothing allocated. */
  @Nullable QueueRoute onlyRoute;

  /** Whether the table of routes lacks every queue, as it may lack any. */
  boolean lacksRoutes;

  /** Whether deleted names are taken again at once. */
  boolean isAlone;

  boolean ready = true;
  boolean slow;
  final CompletableFuture<List<Comparison>> verification = new CompletableFuture<>();

  private final LongSupplier wallMillis;

  FakeCatalog(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** The node goes on giving today's routes until a shard has refused one. */
  void freezeCopy() {
    staleCopy.putAll(current);
  }

  /** Whether a shard would accept this route. If not, the node's copy catches up. */
  boolean confirms(Queue route) {
    boolean isCurrent = route.equals(current.get(QueueName.of(route)));
    if (!isCurrent) staleCopy.clear();
    return isCurrent;
  }

  @Override
  public CompletableFuture<Queue> whenTopicsFollow(Queue queue) {
    return CompletableFuture.completedFuture(queue);
  }

  @Override
  public Directory pinning(long bytes) {
    pinnedBytes = bytes;
    return this;
  }

  @Override
  public @Nullable Queue known(long account, String name) {
    var key = new QueueName(account, name);
    return staleCopy.getOrDefault(key, current.get(key));
  }

  @Override
  public @Nullable QueueRoute route(long account, byte[] name, int start, int end) {
    if (onlyRoute != null) return onlyRoute;
    var queue = known(account, Bytes.wrap(name, start, end - start).asUtf8());
    return queue == null || lacksRoutes ? null : new QueueRoute(queue);
  }

  @Override
  public CompletableFuture<Queue> queue(long account, String name) {
    return found(known(account, name), Refusal.NO_SUCH_QUEUE);
  }

  @Override
  public boolean takesDeadLetters(long subject) {
    return false;
  }

  @Override
  public boolean isAmidAChange(Queue queue) {
    return amidAChange != null && amidAChange.parts().equals(queue.parts());
  }

  @Override
  public @Nullable Queue queueOf(QueueLink link) {
    return amidAChange != null && link.actsAs(QueueLink.to(amidAChange))
        ? amidAChange
        : queueOf(link.part().subject());
  }

  @Override
  public @Nullable Queue queueOf(long subject) {
    return current.values().stream()
        .filter(queue -> queue.parts().getFirst().subject() == subject)
        .findAny()
        .orElse(null);
  }

  @Override
  public CompletableFuture<Queue> create(
      long account,
      String name,
      QueueSettings settings,
      Consumer<QueueSettings> checkExisting,
      @Nullable CallStamp call) {
    creations.add(call);
    var existing = current.get(new QueueName(account, name));
    if (existing != null) checkExisting.accept(existing.settings());
    var parts =
        IntStream.range(0, settings.width())
            .mapToObj(shard -> new Part(shard, ++lastSubject))
            .toList();
    return completedFuture(
        current.computeIfAbsent(
            new QueueName(account, name),
            _ -> new Queue(Queue.NO_ID, account, name, 1, parts, List.of(), settings, 0, 0)));
  }

  @Override
  public CompletableFuture<Queue> update(
      long account, String name, UnaryOperator<QueueSettings> change, @Nullable CallStamp call) {
    stamps.add(call);
    var updated =
        current.computeIfPresent(
            new QueueName(account, name),
            (_, old) ->
                old.withVersion(old.version() + 1)
                    .withSettings(change.apply(old.settings()), nowSeconds));
    return found(updated, Refusal.NO_SUCH_QUEUE);
  }

  void setFormerWidths(String name, List<Integer> widths) {
    current.computeIfPresent(
        new QueueName(TENANT.account(), name),
        (_, old) -> old.withVersion(old.version() + 1).withParts(old.parts(), widths));
  }

  @Override
  public CompletableFuture<Boolean> delete(long account, String name, @Nullable CallStamp call) {
    stamps.add(call);
    return found(current.remove(new QueueName(account, name)), Refusal.NO_SUCH_QUEUE)
        .thenApply(_ -> true);
  }

  @Override
  public long revision() {
    return lastSubject;
  }

  @Override
  public boolean wasReplacedAtOnceSince(Queue queue, long revision) {
    return isAlone && queue.parts().getFirst().subject() > revision;
  }

  @Override
  public CompletableFuture<Trace> findFormerPurge(
      long account, String name, LongFunction<DedupKey> keyFor, @Nullable DedupKey byName) {
    var key = keyFor.apply(1);
    return formerAnswer.thenApply(_ ->
        formerPurges.stream()
                .anyMatch(made ->
                    made.high() == key.high()
                        && (AttemptTag.isDoubtful(key.attempt())
                            || AttemptTag.mayRepeat(key.attempt(), made.attempt())))
            ? Trace.FOUND
            : Trace.ABSENT);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveClaimed(
      long caller, long account, String name, LongUnaryOperator attemptFor) {
    return completedFuture(attemptFor.applyAsLong(lastSubject) == claimant);
  }

  @Override
  public CompletableFuture<Boolean> mayHaveStored(
      long sender, long account, String name, LongFunction<List<DedupKey>> keysFor) {
    return completedFuture(
        keysFor.apply(lastSubject).stream()
            .anyMatch(key ->
                formerSends.stream()
                    .anyMatch(sent ->
                        sent.high() == key.high()
                            && AttemptTag.mayRepeat(key.attempt(), sent.attempt()))));
  }

  @Override
  public CompletableFuture<Boolean> wasRetriedOnFormer(
      long account, String name, LongUnaryOperator attemptFor, long stamp, long signedSeconds) {
    return formerAnswer.thenApply(_ ->
        formerReceives.stream()
            .anyMatch(made ->
                made.attempt() == attemptFor.applyAsLong(1)
                    && AttemptStamp.precedes(stamp, made.stamp())));
  }

  @Override
  public @Nullable Deletion lastDeletion(long account, String name) {
    return deletedSeconds == 0 ? null : new Deletion(deletedSeconds, deletionSignedSeconds);
  }

  @Override
  public boolean wasDeletedWithin(long account, String name, long seconds) {
    return wallMillis.getAsLong() / 1000 - deletedSeconds <= seconds;
  }

  @Override
  public CompletableFuture<List<Queue>> topicsDeliveringTo(
      long account, long firstOwner, String firstName, int max) {
    throw new UnsupportedOperationException("topics are tested on real clusters");
  }

  @Override
  public List<Queue> allKnown(long account, String prefix) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Queue>> list(
      long account, String prefix, String afterName, int max) {
    listings++;
    return completedFuture(
        current.values().stream()
            .filter(queue ->
                queue.account() == account
                    && queue.name().startsWith(prefix)
                    && queue.name().compareTo(afterName) > 0)
            .sorted(Comparator.comparing(Queue::name))
            .limit(max)
            .toList());
  }

  @Override
  public CompletableFuture<Queue> queue(String tenant, String name) {
    return queue(TENANT.account(), name);
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return completedFuture(
        new ClusterStatus(
            List.of(self()), new ClusterStatus.GroupStatus(1, 1, List.of()), List.of(), List.of()));
  }

  @Override
  public ClusterStatus.NodeStatus self() {
    return new ClusterStatus.NodeStatus(1, "http://node.test", true, false, 0, Map.of());
  }

  @Override
  public boolean isSlow() {
    return slow;
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public CompletableFuture<SavedQueue.Page> readBackup(SavedQueue queue, Bytes token) {
    return completedFuture(SavedQueue.Page.empty(Bytes.EMPTY));
  }

  @Override
  public String backupProblem() {
    return "";
  }

  @Override
  public CompletableFuture<Bytes> backupSetting() {
    return completedFuture(Bytes.EMPTY);
  }

  @Override
  public CompletableFuture<Boolean> replaceBackup(Bytes seen, Bytes next) {
    return completedFuture(true);
  }

  @Override
  public Orphans orphans() {
    throw new UnsupportedOperationException("orphans need real shards");
  }

  @Override
  public Backups backups() {
    throw new UnsupportedOperationException("backups need a real catalog");
  }

  @Override
  public List<Member> locatedNodes() {
    return List.of();
  }

  @Override
  public boolean hasJoined(int node) {
    return true;
  }

  @Override
  public List<NodeLoad> nodes() {
    return List.of();
  }

  @Override
  public CompletableFuture<Member> addNode(Member node) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Member> setDraining(
      int node, boolean draining, @Nullable CallStamp call) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Member> removeNode(int node) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public int shards() {
    return 1;
  }

  @Override
  public int shardsToAdd() {
    return 0;
  }

  @Override
  public CompletableFuture<Integer> addShards(int total) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<Long> vouchForDisk(int node) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<String>> obstaclesToStop(int node) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<Comparison>> verify(int shard) {
    return verification;
  }

  @Override
  public CompletableFuture<Long> deleteLostMessages(int shard) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<Remnant>> previewLoss(Loss loss) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<Integer>> finalizeUpgrade(Set<Integer> goneNodes) {
    return found(null, Refusal.UNAVAILABLE);
  }

  @Override
  public CompletableFuture<List<Integer>> acceptLoss(Loss loss, Set<String> keep) {
    return found(null, Refusal.UNAVAILABLE);
  }

  private static <T> CompletableFuture<T> found(@Nullable T value, Refusal ifAbsent) {
    return value == null ? failedFuture(new RefusedException(ifAbsent)) : completedFuture(value);
  }

  @Override
  public List<String> namedAliases() {
    return List.of();
  }

  @Override
  public CompletableFuture<List<Integer>> awaitEveryNode(Set<Integer> goneNodes) {
    return CompletableFuture.completedFuture(List.of());
  }

  long lostAccount;
  long heirAccount;

  /** A queue as it was before a change that its topics have yet to follow. */
  @Nullable Queue amidAChange;

  NodeMemory smallestNode = NodeMemory.ofProcess(4096L << 20);

  @Override
  public long smallestNodesBytes(NodeMemory.Share share) {
    return smallestNode.bytes(share);
  }

  @Override
  public boolean mayHaveInherited(long heir, long former, long mark) {
    return heir == heirAccount && former == lostAccount && (mark == 0 || mark != lossMark);
  }

  long lossMark;

  @Override
  public long lossMark() {
    return lossMark;
  }
}
