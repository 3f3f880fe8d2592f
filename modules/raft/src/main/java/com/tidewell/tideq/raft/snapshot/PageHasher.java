package com.tidewell.tideq.raft.snapshot;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.message.PageBatch;
import com.tidewell.tideq.raft.replica.Group;
import com.tidewell.tideq.storage.Pages;
import org.jspecify.annotations.Nullable;

/** Hashes frozen pages a batch at a time, at the pace of bulk work. */
final class PageHasher {
  private final Group group;
  private final long index;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private Pages.@Nullable Frozen pages;
  private Bytes hash = Bytes.EMPTY;

  PageHasher(Group group, long index, Pages.Frozen pages) {
    this.group = group;
    this.index = index;
    this.pages = pages;
    stepAfter(0, Bytes.EMPTY);
  }

  long index() {
    return index;
  }

  /** Empty until it is done. */
  Bytes hash() {
    return hash;
  }

  void stop() {
    if (pages != null) pages.close();
    pages = null;
  }

  private void stepAfter(long delayMillis, Bytes fromKey) {
    group.after(delayMillis, () -> step(fromKey));
  }

  private void step(Bytes fromKey) {
    if (pages == null) return;
    int batchBytes = group.settings.batchBytes();
    pages.readAside(
        frozen -> PageBatch.read(frozen, fromKey, batchBytes),
        batch -> group.loop.inBackground(group.whileOpen(() -> add(batch))));
  }

  private void add(PageBatch batch) {
    if (pages == null) return;
    for (var page : batch.pages()) hasher.putBytes(page.toBytes().asBuffer());
    var nextKey = batch.nextKey();
    if (nextKey != null) {
      stepAfter(batch.restMillis(group.settings), nextKey);
    } else {
      hash = Bytes.wrap(hasher.hash().asBytes());
      stop();
    }
  }
}
