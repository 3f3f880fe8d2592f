package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Gather;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Turns the files that storage knows to be damaged into {@link Gaps}, by reading each body in them.
 * Until then all of a file's bodies count as missing. It does not wait for the file's evacuation,
 * which takes one file at a time, and needs room.
 */
final class DamagedFiles {
  private static final int PAGES_AT_A_TIME = 8;

  private final StreamContext context;

  /** Those in which every bad body is a gap. */
  private Set<Long> read = new HashSet<>();

  DamagedFiles(StreamContext context) {
    this.context = context;
  }

  long unreadBodies() {
    long bodies = 0;
    for (long file : unread()) bodies += context.bodies().bodiesIn(file);
    return bodies;
  }

  /** A reading that is under way counts for nothing either. */
  void readAllAgain() {
    read = new HashSet<>();
  }

  /** Reads those that are known now. Nothing follows once the stream is closed. */
  void read(Runnable done) {
    read.retainAll(new HashSet<>(context.storage().damagedFiles()));
    readFrom(unread(), 0, done);
  }

  private List<Long> unread() {
    var files = context.isClosed() ? List.<Long>of() : context.storage().damagedFiles();
    return files.isEmpty() ? files : files.stream().filter(file -> !read.contains(file)).toList();
  }

  private void readFrom(List<Long> files, int next, Runnable done) {
    if (next == files.size()) {
      done.run();
      return;
    }
    long file = files.get(next);
    var readSinceLoad = read;
    var pages = new TreeSet<PageId>();
    context.bodies().addPagesIn(file, pages);
    readPages(
        file,
        pages,
        () -> {
          readSinceLoad.add(file);
          readFrom(files, next + 1, done);
        });
  }

  private void readPages(long file, NavigableSet<PageId> pages, Runnable done) {
    if (pages.isEmpty()) {
      done.run();
      return;
    }
    var batch = new ArrayList<BodyRef>();
    for (int taken = 0; taken < PAGES_AT_A_TIME && !pages.isEmpty(); taken++)
      listBodies(file, pages.removeFirst(), batch);
    readBodies(new ArrayDeque<>(batch), () -> readPages(file, pages, done));
  }

  private void readBodies(ArrayDeque<BodyRef> left, Runnable done) {
    var batch = BacklogCursor.takeBatch(left, context.settings().requestBytes(), _ -> true);
    Gather.<BodyRef, Boolean>all(
        batch,
        this::check,
        _ -> context.cleanUpLater(0, left.isEmpty() ? done : () -> readBodies(left, done)));
  }

  private void check(BodyRef ref, Consumer<Boolean> done) {
    context
        .bodies()
        .readFromDisk(
            ref,
            body -> {
              if (body == null && !context.isClosed() && context.index().holds(ref))
                context.bodies().gaps().open(ref.subject(), ref.sequence());
              done.accept(body != null);
            });
  }

  private void listBodies(long file, PageId id, List<BodyRef> into) {
    long segmentBytes = context.storage().segmentBytes();
    var page = context.bodies().peek(id);
    long inFile = 0;
    for (long rest = page.filled(); rest != 0; rest &= rest - 1) {
      int slot = SlotPage.firstOf(rest);
      if (page.address(slot) / segmentBytes == file) inFile |= 1L << slot;
    }
    for (long rest = inFile; rest != 0; rest &= rest - 1) {
      var ref = context.index().find(id.subject(), id.sequenceOf(SlotPage.firstOf(rest)));
      if (ref != null) into.add(ref);
    }
  }
}
