package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Prefetchable;
import com.tidewell.tideq.raft.Replica;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * A replicated store of small records that change only by compare-and-swap. A key is a space and a
 * number from 1 up; neighbouring numbers share a page. It belongs to its group's loop.
 *
 * <p>Writes are taken by the leader alone. They are decided when applied, in the order of their
 * calls, and those of one turn share a log entry. Each takes a number for {@link #reliedOn}, and
 * perhaps a deadline in this group's log time.
 *
 * <p>Reads answer from this replica: pass {@code replica().barrier} first to make them current.
 */
public interface StateStore {
  /** What a search gives when it finds nothing. It sorts after every key. */
  long NO_KEY = Long.MAX_VALUE;

  /** Keys up to {@code key} are closed. A space starts with both numbers 0. */
  record Floor(long key, long revision) {}

  /** Told of changes on every replica, just after each is applied. It may read the store. */
  interface Listener extends Prefetchable {
    /** A create or a swap. Retiring is not reported. */
    void written(Change change);

    void floorRaised(long space, long from, long to);

    /** A snapshot has replaced everything, or the count of losses has risen. */
    void reloaded();
  }

  Replica<?> replica();

  void listen(Listener listener);

  /**
   * Gives a space an object that comes with each {@link Change} of it, which saves a listener a
   * look-up, and is prefetched for it. It is lost whenever the space is not in memory.
   */
  void attach(long space, @Nullable Prefetchable attachment);

  /**
   * Replaces a record that is still at that revision, and is pinned or above the floor. Revision 0
   * creates one, under a key that has none, was never retired and is above the floor. The value is
   * encoded before this returns.
   */
  void put(
      long space,
      long key,
      long revision,
      Encodable value,
      boolean pinned,
      long reliesOn,
      long deadlineMillis,
      WriteListener listener);

  /**
   * The puts from here to {@link #endTogether} all take effect, or none does. They name different
   * keys, and no other kind of write comes between them.
   */
  void beginTogether();

  void endTogether();

  /** Removes a record that is still at that revision. Its key can never be created again. */
  void retire(long space, long key, long revision, long reliesOn, WriteListener listener);

  /**
   * Closes every key up to {@code floor} to creates and swaps, except pinned records. It takes
   * constant time: the records stay until they are retired. It never lowers the floor.
   *
   * @param revision that of the space's {@link Floor}
   */
  void raiseFloor(long space, long revision, long floor, long reliesOn, WriteListener listener);

  /**
   * Retires every unpinned record up to {@code key}, which must not be above the floor. Such
   * records cannot change, so there is no revision to name. The work grows with the pages that it
   * covers.
   */
  void retireClosed(long space, long key, long reliesOn, WriteListener listener);

  /**
   * Sets the floor to 0 and forgets which keys were retired. Records stay. It is the one exception
   * to "closed for ever", for the repair after a loss: listeners are not told, and it needs the
   * current version.
   */
  void reopen(long space, long reliesOn, WriteListener listener);

  /**
   * Takes a space out of {@link #spacesFrom} and out of memory, and changes no other answer. A
   * later write may list it again, and one that gives an empty space a record always does.
   */
  void archive(long space, long reliesOn, WriteListener listener);

  /** Whether {@link #spacesFrom} would give it. */
  boolean isListed(long space);

  /** The highest {@code reliesOn} that has been applied here. */
  long reliedOn();

  /** The count of accepted losses that has been applied here. Revisions leap with each. */
  long losses();

  /** The last that has been applied here. Every later write gets a higher one. */
  long lastRevision();

  /**
   * Points the decoder at a record's value, which is valid until the next call to this store. A
   * record under the floor is there until it is retired.
   *
   * @return its revision, or 0 if there is no record
   */
  long read(long space, long key, Decoder value);

  /** Reads ahead what a {@link #read} of one of the space's newest records needs. */
  long prefetch(long space);

  /** A copy of a record, for rare reads. */
  default @Nullable Revisioned get(long space, long key) {
    var value = new Decoder();
    long revision = read(space, key, value);
    return revision == 0 ? null : new Revisioned(revision, value.rest());
  }

  /** The first key after that one which has a record, or {@link #NO_KEY}. */
  long keyAfter(long space, long afterKey);

  Floor floor(long space);

  /** The first retired key after that one and above the floor, or {@link #NO_KEY}. */
  long retiredAfter(long space, long afterKey);

  /** The next spaces that have been written to and are not archived, from that one up. */
  LongList spacesFrom(long first, int max);

  /** Frees the memory of a space that is not expected to be used again. It changes no answer. */
  void unload(long space);
}
