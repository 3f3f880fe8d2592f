package com.tidewell.tideq.cluster.hosting;

import com.tidewell.tideq.base.FairShare;
import com.tidewell.tideq.base.Gather;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.QueueEntry;
import com.tidewell.tideq.cluster.directory.DiskRoom;
import com.tidewell.tideq.cluster.directory.QueueIndex;
import com.tidewell.tideq.storage.Storage;
import com.tidewell.tideq.stream.DiskAdmission;
import com.tidewell.tideq.stream.Stream;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * What each tenant holds on this node, in messages and in markers of deleted queues, so that near a
 * full disk the largest holders are refused first. It is measured only while some shard is near
 * that, so a send pays next to nothing for it.
 */
public final class Holdings implements DiskRoom {
  /**
   * A disk is too dear to keep a fifth of it from a tenant that is alone. Counted at this fraction,
   * one gets 94%.
   */
  private static final int WEIGHT_DIVISOR = 16;

  /** The rows that one part of a deleted queue leaves in a replica's two stores, rounded up. */
  private static final int MARKER_BYTES = 160;

  private static final int PAGE_QUEUES = 128;
  private static final long PAGE_GAP_MILLIS = 1;
  private static final long LEAST_REST_MILLIS = 250;

  /** Rows of idle queues come from the disk, so measuring may take only so much of the time. */
  private static final int REST_PER_WORK = 10;

  private record Held(long account, long subject) {}

  private final Loop home;
  private final Catalog catalog;
  private final QueueIndex index;
  private final Storage storage;
  private final Borrowers borrowers = new Borrowers();
  private final AtomicBoolean measuring = new AtomicBoolean();
  private final Map<Integer, LocalShard> shards = new ConcurrentHashMap<>();

  /** Replaced and never changed. */
  private volatile Long2LongMap bytesByAccount = Long2LongMaps.EMPTY_MAP;

  /** Of all tenants on all shards. */
  private final AtomicLong markers = new AtomicLong();

  /** Make it before the catalog starts. */
  public Holdings(Loop home, Catalog catalog, QueueIndex index, Storage storage) {
    this.home = home;
    this.catalog = catalog;
    this.index = index;
    this.storage = storage;
    catalog
        .tables()
        .markers
        .listen((_, before, after) ->
            markers.addAndGet((after == null ? 0 : after) - (before == null ? 0 : before)));
  }

  /** Counts a shard that has started here, and gives the rule for its stream. On its loop. */
  DiskAdmission add(LocalShard local) {
    shards.put(local.shard(), local);
    return new DiskAdmission() {
      @Override
      public boolean admits(long subject, long roomBytes) {
        return Holdings.this.admits(local.stream(), subject, roomBytes);
      }

      @Override
      public boolean admitsArrival(long subject, long roomBytes) {
        return admits(subject, roomBytes) || lendsTo(local.stream(), subject);
      }
    };
  }

  void remove(LocalShard local) {
    shards.remove(local.shard());
  }

  /**
   * Every replica knows the room that its shard's majority has. If that shard is not here, another
   * stands in for it. A node with none cannot tell, and admits.
   */
  @Override
  public void admitsQueue(long account, int shard, Consumer<Boolean> done) {
    var local =
        Optional.ofNullable(shards.get(shard))
            .or(() -> shards.values().stream().findFirst())
            .orElse(null);
    if (local == null) {
      done.accept(true);
      return;
    }
    local
        .loop()
        .execute(() -> {
          long roomBytes = local.stream().replica().roomBytes();
          done.accept(hasRoomForAll(roomBytes) || hasRoomFor(account, 0, roomBytes));
        });
  }

  private boolean admits(Stream stream, long subject, long roomBytes) {
    if (hasRoomForAll(roomBytes)) return true;
    var queue = index.withSubject(subject);
    if (queue != null) return hasRoomFor(queue.account(), stream.heldBytes(subject), roomBytes);
    if (isBeingFilled(subject)) return roomBytes > 0 || stream.replica().hasReserveToLend();
    return fits(stream.heldBytes(subject), storedBytes(), roomBytes);
  }

  private boolean lendsTo(Stream stream, long subject) {
    var queue = index.withSubject(subject);
    return queue != null
        && borrowers.lendsTo(queue.account(), subject, stream.heldBytes(subject), stream.replica());
  }

  /** A salvage gives up as much as it takes, and nobody can drain its queue until it is over. */
  private boolean isBeingFilled(long subject) {
    return catalog.tables().salvages.sorted().values().stream()
        .anyMatch(salvage -> salvage.fresh().subject() == subject);
  }

  private boolean hasRoomForAll(long roomBytes) {
    long storedBytes = storedBytes();
    // Measuring begins at twice the room at which the owner of all that is here would be refused.
    if (fits(storedBytes, storedBytes, roomBytes / 2)) return true;
    if (!measuring.get() && measuring.compareAndSet(false, true))
      home.execute(() -> new Measurement().nextPage());
    return false;
  }

  /** The last measurement may be older than the messages that the tenant is known to hold. */
  private boolean hasRoomFor(long account, long knownBytes, long roomBytes) {
    var left = catalog.tables().markers.get(account);
    long messageBytes = Math.max(bytesByAccount.get(account), knownBytes);
    return fits(messageBytes + bytesHere(left == null ? 0 : left), storedBytes(), roomBytes);
  }

  private long storedBytes() {
    return storage.logBytes() + bytesHere(markers.get());
  }

  /** Queues are spread over all shards, so this node is taken to have its share of the markers. */
  private long bytesHere(long markerCount) {
    return markerCount * MARKER_BYTES * shards.size() / catalog.topology().shards();
  }

  private static boolean fits(long heldBytes, long storedBytes, long roomBytes) {
    return FairShare.admits(heldBytes / WEIGHT_DIVISOR, storedBytes, storedBytes + roomBytes);
  }

  /** One walk through the catalog's queues, a page at a time. It belongs to the home loop. */
  private final class Measurement {
    private final long startMillis = home.nowMillis();
    private final Iterator<QueueEntry> queues =
        catalog.tables().queues.sorted().values().iterator();
    private final Long2LongMap sums = new Long2LongOpenHashMap();
    private final Map<Long, Long> repaid = borrowers.ownBytes();

    void nextPage() {
      if (!queues.hasNext()) {
        finish();
        return;
      }
      var byShard = new TreeMap<Integer, List<Held>>();
      for (int i = 0; i < PAGE_QUEUES && queues.hasNext(); i++) {
        var queue = queues.next().queue();
        for (var part : queue.parts()) {
          byShard
              .computeIfAbsent(part.shard(), _ -> new ArrayList<>())
              .add(new Held(queue.account(), part.subject()));
        }
      }
      Gather.<Map.Entry<Integer, List<Held>>, Boolean>all(
          List.copyOf(byShard.entrySet()),
          (page, done) -> weigh(page.getKey(), page.getValue(), () -> done.accept(true)),
          _ -> home.schedule(PAGE_GAP_MILLIS, this::nextPage));
    }

    private void weigh(int shard, List<Held> parts, Runnable done) {
      var local = shards.get(shard);
      if (local == null) {
        done.run();
        return;
      }
      local
          .loop()
          .execute(() -> {
            var bytes = new long[parts.size()];
            if (local.equals(shards.get(shard)))
              Arrays.setAll(bytes, i -> local.stream().heldBytes(parts.get(i).subject));
            home.execute(() -> {
              for (int i = 0; i < bytes.length; i++) {
                sums.mergeLong(parts.get(i).account, bytes[i], Long::sum);
                long subject = parts.get(i).subject;
                if (bytes[i] > repaid.getOrDefault(subject, 0L)) repaid.remove(subject);
              }
              done.run();
            });
          });
    }

    private void finish() {
      bytesByAccount = sums;
      borrowers.forget(repaid.keySet());
      long restMillis =
          Math.max(LEAST_REST_MILLIS, REST_PER_WORK * (home.nowMillis() - startMillis));
      home.schedule(restMillis, () -> measuring.set(false));
    }
  }
}
