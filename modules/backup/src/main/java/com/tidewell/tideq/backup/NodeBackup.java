package com.tidewell.tideq.backup;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.TenantKey;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.cut.Coordinator;
import com.tidewell.tideq.backup.cut.Participant;
import com.tidewell.tideq.backup.cut.Session;
import com.tidewell.tideq.backup.cut.WaveGreeter;
import com.tidewell.tideq.backup.restore.QueueReader;
import com.tidewell.tideq.backup.restore.QueueReadings;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.Network;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.catalog.Tables;
import com.tidewell.tideq.cluster.control.BackupDesk;
import com.tidewell.tideq.cluster.rpc.RpcExchange;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in the backup. It follows the catalog's setting, and with none it has no timer
 * and no thread. It belongs to the home loop, except where a method says otherwise.
 */
public final class NodeBackup {
  /**
   * What it works with.
   *
   * @param site as in {@link Setting}, by this node's own settings
   * @param objectBytes about how large an object gets. A node fills four at a time.
   */
  public record Means(
      Envelope envelope,
      List<String> site,
      Function<Place, Store> stores,
      Errands errands,
      int objectBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(NodeBackup.class);

  private final Means means;
  private final WaveGreeter.Slot waves = new WaveGreeter.Slot();
  private final CompletableFuture<Boolean> sealed = new CompletableFuture<>();
  private final CompletableFuture<Boolean> firstLook = new CompletableFuture<>();
  private @Nullable IntFunction<Peers> peers;
  private volatile @Nullable Session session;
  private @Nullable Setting setting;
  private @Nullable Coordinator coordinator;

  public NodeBackup(Means means) {
    this.means = means;
  }

  /** The node must be started on the network that this returns. */
  public Network over(Network network) {
    return greeter -> {
      var joined = network.join(new WaveGreeter(greeter, waves));
      peers = joined;
      return joined;
    };
  }

  /** Call it on the home loop, once the node has started. */
  public void start(Node node) {
    var home = node.backend(0).loop();
    var link = Invariant.present(peers, "the network").apply(0);
    var exchange = new RpcExchange(home, link, Ports.BACKUP, node.catalog().topology());
    var participant = new Participant(node, exchange, waves, () -> session);
    exchange.start();
    node.backupDesk().hearFrom(this::standing);
    Consumer<@Nullable Bytes> follow =
        row -> {
          participant.reset();
          var ended = session;
          if (ended != null) ended.end();
          var left = setting;
          setting = null;
          var begun = row == null ? null : open(home, row);
          if (left != null && coordinator != null && coordinator.isWriter())
            new Farewell(home, means, left, setting, coordinator.triedMillis()).start();
          coordinator = null;
          session = begun;
          node.backupDesk()
              .readQueuesFrom(
                  begun == null
                      ? null
                      : readingsOf(home, begun.archive(), node.catalog().tables()));
          if (begun == null) return;
          begun.watchForSeal(isSealed -> {
            if (isSealed) sealed.complete(true);
            firstLook.complete(true);
          });
          coordinator = new Coordinator(link.self(), node.catalog(), exchange, begun);
          coordinator.start();
        };
    var table = node.catalog().tables().backup;
    table.listen((_, before, after) -> {
      if (!Objects.equals(before, after)) follow.accept(after);
    });
    Revocations.listen(
        node.catalog().tables(),
        () -> {
          if (coordinator != null) coordinator.hasten();
        });
    var row = table.get(Tables.BACKUP_KEY);
    if (row != null) follow.accept(row);
    if (session == null) firstLook.complete(true);
  }

  /** Runs the task once a restore is seen to have replaced this site. Safe for any thread. */
  public void whenSealed(Runnable task) {
    var _ = sealed.thenRun(task);
  }

  /** Completes once the node knows that it has no backup, or the store has answered or failed. */
  public CompletableFuture<Boolean> firstLook() {
    return firstLook;
  }

  private BackupDesk.@Nullable Standing standing() {
    var current = session;
    if (current == null) return null;
    var news = current.news();
    return new BackupDesk.Standing(news.cutMillis() >= 0, news.ageMillis() / 1000, news.problem());
  }

  private QueueReadings readingsOf(Loop home, Archive archive, Tables tables) {
    return new QueueReadings(
        home,
        means.errands,
        queue ->
            new QueueReader(
                archive, queue, () -> keyIdsOf(queue.account(), tables), means.objectBytes));
  }

  private static List<String> keyIdsOf(long account, Tables tables) {
    return tables.keys.sorted().values().stream()
        .filter(key -> key.account() == account)
        .map(TenantKey::id)
        .toList();
  }

  private @Nullable Session open(Loop home, Bytes row) {
    try {
      var setting = Setting.open(means.envelope, row);
      this.setting = setting;
      LOG.info("Messages are backed up to {}", setting.place());
      var archive =
          new Archive(means.stores.apply(setting.place()), means.envelope, setting.chain());
      var terms =
          new Session.Terms(
              Hashing.farmHashFingerprint64().hashBytes(row.asBuffer()).asLong(),
              Collections.disjoint(setting.site(), means.site),
              setting.startedMillis(),
              setting.claimedMillis(),
              setting.everyMillis(),
              setting.keepMillis(),
              means.objectBytes);
      return new Session(home, archive, means.errands, terms);
    } catch (IOException | RuntimeException e) {
      LOG.error("The backup's setting cannot be read. Run 'tideq backup start' again", e);
      return null;
    }
  }
}
