package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group's share of the node's log and checkpoints. It belongs to the group's loop, on which all
 * callbacks run, never from within the call that was given them.
 *
 * <p>A record stays on disk while it is newer than the group's last durable checkpoint, or that
 * checkpoint {@linkplain #retain retains} it. {@link #keepFrom} asks for more while there is room.
 */
public interface GroupStorage {
  /** The most that is read from the disk at a time, but for a single record. */
  int MAX_RUN_BYTES = 256 << 10;

  @FunctionalInterface
  interface RecordVisitor {
    void visit(Location location, LogRecord record);
  }

  /** How an evacuation shares its loop with live traffic. */
  enum Haste {
    /** It waits whenever the loop is late. */
    YIELDING,
    /** It takes the share of background work, since old bodies pile up. */
    STEADY,
    /** It takes turns with calls, since those bodies would fill the disk. */
    URGENT
  }

  /** Moves retained records out of files that are old or mostly dead. */
  @FunctionalInterface
  interface Evacuator {
    /**
     * Has each {@linkplain #copy copied}, retains the copy and releases the original. A record's
     * segment is its address divided by {@link #segmentBytes}.
     *
     * @param isCalledOff is asked before each batch, and ends the work there
     */
    void evacuate(List<Long> segments, Haste haste, BooleanSupplier isCalledOff, Runnable done);
  }

  /** Table numbers from 0 to 15 are Raft's, and those from 16 to 255 the state machine's. */
  Pages pages(int table);

  /**
   * Visits, in order, the records that were appended after the checkpoint that the pages show. Call
   * it once: until every stored group has been replayed or dropped, no newer log is freed.
   */
  void replay(RecordVisitor visitor);

  /**
   * Copies a record's head, and the body that follows it, into the log. Takes up to 32 MiB, and
   * never blocks or refuses. Writers of bulk data look at {@link #isBackedUp} first.
   *
   * @return the record's address; its length is {@link #recordBytes}
   */
  long append(byte[] source, int offset, int headBytes, int bodyBytes);

  /** For rare records, since it copies them once more. */
  default Location append(Bytes head, Bytes body) {
    var record = new Encoder(head.length() + body.length()).raw(head).raw(body);
    long address = append(record.array(), 0, head.length(), body.length());
    return new Location(address, recordBytes(record.size()));
  }

  /**
   * Stores bodies that are likely to live on, side by side, as records without a head. They go to a
   * cold file of this group if the version and the room allow, and otherwise to the log. Takes up
   * to 32 MiB, and is done with the bytes when it returns.
   *
   * <p>The callback, which may run inside this call, must retain those that it wants. It gets no
   * places if the group has been dropped. They are durable with the next checkpoint.
   */
  void copy(List<Bytes> bodies, Consumer<List<Location>> done);

  /** What a record takes in the log, given the size of its head and body together. */
  static int recordBytes(int contentBytes) {
    return Frame.HEADER_BYTES + contentBytes;
  }

  /** The length of a body's record in a cold file. */
  static int copyBytes(int bodyBytes) {
    return ColdFrame.headerBytes(bodyBytes) + bodyBytes;
  }

  /** Runs the task once all that this group has appended so far is synced. Tasks keep order. */
  void whenSynced(Runnable task);

  /** Runs the task once the log is synced up to the end of one of this group's records. */
  void whenSynced(long endAddress, Runnable task);

  /** All records that end at or below this are synced. */
  long syncedAddress();

  /** The record, if it is recent enough to be in memory. Borrowed until this loop's next read. */
  @Nullable LogRecord readCached(Location location);

  /**
   * Points the decoder at the record's checked body, if it is recent enough to be in memory. The
   * bytes are borrowed until the next read on this loop.
   */
  boolean readCached(long address, int length, Decoder body);

  /** Whether a read of that record is likely to need no disk. */
  boolean isInMemory(long address, int length);

  /**
   * Brings neighbouring records into memory for a while, in one read of up to {@link
   * #MAX_RUN_BYTES}. They then count as cached. The task runs even if that read has failed.
   */
  void readAhead(long fromAddress, long toAddress, Runnable done);

  /** Says how many shares this group takes for reading ahead, and gives the memory of one. */
  long shareReadAhead(int shares);

  /** Gives null if the record fails its checksum or has been freed. */
  void read(Location location, Consumer<@Nullable LogRecord> done);

  /**
   * As {@link #read}, for bulk transfers. It leaves no garbage if the records together fit an array
   * that pools keep.
   */
  void borrow(List<Location> locations, Consumer<LentRecords> done);

  /** As {@link #read}, but a synced record comes from the disk even if it is in memory too. */
  void readFromDisk(Location location, Consumer<@Nullable LogRecord> done);

  /** Counts the record as live. The counts are saved with the pages. */
  void retain(long address, int length);

  void release(long address, int length);

  default void retain(Location location) {
    retain(location.address(), location.length());
  }

  default void release(Location location) {
    release(location.address(), location.length());
  }

  /** The size of the records that are retained. */
  long retainedBytes();

  /** The files with some of them that are missing, cut short or have failed a read, in order. */
  List<Long> damagedFiles();

  /**
   * Counts the reads that gave null since a file would not open, or the device gave an error. That
   * may pass, so null shows a record to be bad only if this has not risen during its read.
   */
  long readErrors();

  /**
   * Asks that the log from this address on be kept while there is room, for lagging peers. Cold
   * files are not.
   */
  void keepFrom(long address);

  /** As {@link #keepFrom}, under a far wider bound, for a peer that is catching up right now. */
  void pinFrom(long address);

  /**
   * As {@link #pinFrom}, for a peer that is gaining. This log comes before new messages: it may
   * take their room, and a quarter of the reserve.
   */
  void claimFrom(long address);

  /** The log is freed in aligned stretches of this many addresses. */
  long segmentBytes();

  /** Sets what runs just before each checkpoint, to put into pages all that the log has told. */
  void beforeCheckpoint(Runnable save);

  void evacuateWith(Evacuator evacuator);

  /** Takes a checkpoint soon, and runs the task once it is durable. */
  void checkpoint(Runnable done);

  /** Whether so much waits to be synced that no more bulk data should be appended. */
  boolean isBackedUp();

  /**
   * Says that pages come in bulk, as a snapshot's do. They then leave the heap without a flush for
   * each share of it, and are durable only with a later checkpoint.
   */
  void noteBulkPages();

  /** Whether any group of this node has just said so. */
  boolean areBulkPagesComing();

  /** Whether so many pages wait on the heap for a checkpoint that no bulk of them should follow. */
  boolean arePagesBackedUp();

  /** Whether only the reserve is left: new messages are refused, and all else goes on. */
  boolean isFull();

  /** What new messages may still take: 0 once it is full. */
  long roomBytes();

  /** Bytes that are still to come, and how long that may take: 0 if that is not known. */
  record Expected(long bytes, long millis) {
    public static final Expected NOTHING = new Expected(0, 0);
  }

  /** Says what this group has yet to store of what it has taken on. No move counts on that room. */
  void expect(Expected rest);

  /** The {@link #roomBytes} that no group expects to use. It may be negative. */
  long unexpectedRoomBytes();

  /** The size of one of the node's files: a measure of what is much. */
  int fileBytes();

  /** Whether half the reserve is gone too. Only a group that is stuck without them takes bodies. */
  boolean isExhausted();

  /** What is left before three quarters of the reserve are gone. The rest is never for bodies. */
  long unspentBytes();

  /** How long the oldest unsynced record of the node has waited. */
  long stalledMillis();

  /**
   * When the node last wrote its log before this start.
   *
   * @param wallMillis the file's own date, or {@link Long#MAX_VALUE} if it has no log
   * @param sharedMillis the same by the cluster's clock, if the machine remembers that
   */
  record Stop(long wallMillis, OptionalLong sharedMillis) {}

  Stop lastStop();

  /** Forgets the group's pages and records, when its replica has left this node. */
  void drop();
}
