package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;

/** Stores the bodies that a restored index lists, before the stream's replica first starts. */
public final class SeededBodies {
  private static final long CACHE_BYTES = 4 << 20;
  private static final int BATCH_BYTES = 16 << 20;
  private static final int WRITE_BYTES = 512 << 10;

  private final GroupStorage storage;
  private final PageReader table;
  private final MessageIndex index;
  private final BodyStore bodies;
  private BacklogCursor cursor = BacklogCursor.atStart();
  private final List<BodyRef> wanted = new ArrayList<>();
  private final List<Bytes> copies = new ArrayList<>();
  private int copyBytes;
  private int openWrites;

  public SeededBodies(GroupStorage storage, Pages table) {
    this.storage = storage;
    this.table = table;
    index = new MessageIndex(table, CACHE_BYTES);
    bodies = new BodyStore(storage, storage.pages(StreamContext.LOCAL_TABLE), CACHE_BYTES);
    storage.beforeCheckpoint(bodies::save);
  }

  /** It is left out unless the index lists just this body, and it is still lacking. */
  public void offer(long subject, long sequence, Bytes body) {
    var ref = index.find(subject, sequence);
    if (ref == null || !bodies.lacks(ref) || !ref.matches(body)) return;
    wanted.add(ref);
    copies.add(body);
    copyBytes += body.length();
    if (copyBytes >= WRITE_BYTES) flush();
  }

  /** They go to cold files, or the node would spend its first hours on copying them there. */
  public void flush() {
    if (wanted.isEmpty()) return;
    var refs = List.copyOf(wanted);
    openWrites++;
    storage.copy(
        copies,
        places -> {
          for (int i = 0; i < places.size(); i++)
            bodies.place(refs.get(i).subject(), refs.get(i).sequence(), places.get(i));
          openWrites--;
        });
    wanted.clear();
    copies.clear();
    copyBytes = 0;
  }

  /** How many writes are under way. */
  public int openWrites() {
    return openWrites;
  }

  /**
   * Once no write is open, looks for some more of the bodies that never came. Returns whether it
   * has looked at all, and then begins anew.
   */
  public boolean findMissing(BodyChecklist.Visitor visitor) {
    for (var ref : cursor.next(table, BATCH_BYTES, bodies::lacks)) {
      if (!bodies.gaps().has(ref.subject(), ref.sequence()))
        bodies.gaps().open(ref.subject(), ref.sequence());
      visitor.visit(ref.subject(), ref.sequence());
    }
    if (!cursor.isFinished()) return false;
    cursor = BacklogCursor.atStart();
    return true;
  }
}
