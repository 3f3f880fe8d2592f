package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.raft.message.PageBatch;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.PageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one snapshot that are on their way. A pull that names the end of one makes room for
 * more. Any other pull shows a loss, and sending begins again at its key, with a single chunk.
 *
 * <p>The follower takes only the chunk that begins at its cursor, so a wrong guess here costs only
 * time.
 */
final class ChunkWindow {
  /** Together they cost what the budget for catching up charges for any step. */
  private static final int MOST_CHUNKS = 4;

  private final Group group;

  /** Where the chunks end that no pull has passed, the oldest first. */
  private final List<Bytes> ends = new ArrayList<>();

  /** Null once the last chunk has been sent. */
  private @Nullable Bytes nextKey;

  private int chunks;

  ChunkWindow(Group group) {
    this.group = group;
  }

  /** How to read the chunks that are due now, on any thread. Null if none is. */
  @Nullable Function<PageReader, List<PageBatch>> onPull(Bytes fromKey) {
    int passed = ends.indexOf(fromKey) + 1;
    if (passed == 0) {
      ends.clear();
      nextKey = fromKey;
      chunks = 1;
    } else {
      ends.subList(0, passed).clear();
      chunks = Math.min(chunks + passed, mostChunks());
    }
    var firstKey = nextKey;
    int due = chunks - ends.size();
    int batchBytes = group.settings.batchBytes();
    return firstKey == null ? null : pages -> read(pages, firstKey, due, batchBytes);
  }

  void sent(PageBatch batch) {
    nextKey = batch.nextKey();
    if (nextKey != null) ends.add(nextKey);
  }

  /** An earlier build answers each chunk with its latest cursor, which would pass for losses. */
  private int mostChunks() {
    if (!group.node.version().atLeast(ClusterVersion.V10)) return 1;
    return Math.clamp(group.settings.inFlightBytes() / group.settings.batchBytes(), 1, MOST_CHUNKS);
  }

  private static List<PageBatch> read(PageReader pages, Bytes firstKey, int most, int batchBytes) {
    var batches = new ArrayList<PageBatch>();
    for (var key = firstKey; key != null && batches.size() < most; ) {
      batches.add(PageBatch.read(pages, key, batchBytes));
      key = batches.getLast().nextKey();
    }
    return batches;
  }
}
