package com.tidewell.tideq.cluster.usage;

import com.tidewell.tideq.api.usage.Counts;
import com.tidewell.tideq.api.usage.HourOfUse;
import com.tidewell.tideq.api.usage.UsageBook;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.directory.UsageSheet;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Storage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls that this node has counted, until the catalog has them. They are in the node's log, so
 * they outlast a crash even while the catalog has no majority. It belongs to the home loop.
 *
 * <p>A batch gets its number before its first count. So one that returns from an old disk is known
 * for what it is.
 */
final class CallBatches {
  private static final int GROUP = -3;
  private static final int TABLE = 16;
  private static final Bytes KEY = Bytes.wrap(new byte[1]);

  /** In a long outage of the catalog, later counts go to the hour in which it had so many. */
  private static final int MOST_CELLS = 50_000;

  /** Its accounts each have one tenant. A batch that 0.4.0 has saved names none. */
  record Batch(UsageSheet counts, SortedMap<Long, String> tenants) {
    boolean takes(UsageBook.Payer payer) {
      return tenants.getOrDefault(payer.account(), payer.tenant()).equals(payer.tenant());
    }
  }

  private final GroupStorage storage;
  private final NavigableMap<Long, Batch> byNumber = new TreeMap<>();
  private @Nullable Batch open;
  private long hour;
  private long lastNumber;
  private boolean isSaved = true;

  CallBatches(Storage node, Loop home) {
    storage = node.attach(GROUP, home);
    var pages = storage.pages(TABLE);
    var checkpointed = pages.get(KEY);
    if (checkpointed != null) load(checkpointed);
    storage.replay((_, record) -> load(record.body()));
    storage.beforeCheckpoint(() -> pages.put(KEY, encode()));
  }

  /** The number is that of the last batch which the catalog is known to have. */
  void add(Map<UsageBook.Payer, Counts> counted, long wallMillis, long written) {
    var batch = open;
    if (batch == null || !counted.keySet().stream().allMatch(batch::takes)) {
      batch = new Batch(new UsageSheet(), new TreeMap<>());
      // The time is for a node whose disk and copy are new.
      lastNumber = Math.max(Math.max(lastNumber, written) + 1, wallMillis);
      byNumber.put(lastNumber, batch);
      open = batch;
    }
    if (batch.counts.size() < MOST_CELLS) hour = wallMillis / 1000 / HourOfUse.SECONDS;
    for (var each : counted.entrySet()) {
      var payer = each.getKey();
      batch.counts.add(payer.account(), hour, each.getValue());
      batch.tenants.put(payer.account(), payer.tenant());
    }
    isSaved = false;
  }

  /** Forgets those that the catalog has. Gives those that are due, none of which grows any more. */
  NavigableMap<Long, Batch> dueAfter(long written) {
    var done = byNumber.headMap(written, true);
    isSaved &= done.isEmpty();
    done.clear();
    if (byNumber.size() <= 1) open = null;
    return new TreeMap<>(open == null ? byNumber : byNumber.headMap(lastNumber, false));
  }

  void save() {
    if (!isSaved) {
      var _ = storage.append(Bytes.EMPTY, encode());
    }
    isSaved = true;
  }

  private Bytes encode() {
    return new Encoder(256)
        .number(lastNumber)
        .list(
            byNumber.entrySet(),
            (out, batch) -> out.number(batch.getKey()).value(batch.getValue().counts))
        .list(
            byNumber.values(),
            (out, batch) ->
                out.list(
                    batch.tenants.entrySet(),
                    (to, each) -> to.number(each.getKey()).text(each.getValue())))
        .toBytes();
  }

  private void load(Bytes saved) {
    var in = new Decoder(saved);
    lastNumber = in.number();
    byNumber.clear();
    in.list(from -> Map.entry(from.number(), UsageSheet.decode(from)))
        .forEach(
            batch -> byNumber.put(batch.getKey(), new Batch(batch.getValue(), new TreeMap<>())));
    if (in.remaining() == 0) return;
    var batches = byNumber.values().iterator();
    for (var tenants : in.list(each -> each.list(from -> Map.entry(from.number(), from.text())))) {
      var batch = batches.next();
      tenants.forEach(each -> batch.tenants.put(each.getKey(), each.getValue()));
    }
  }
}
