package com.tidewell.tideq.raft.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.membership.Membership;
import com.tidewell.tideq.raft.replica.Scratch;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.LogRecord;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A view of one encoded entry. The leader encodes an entry once, and those bytes are what every
 * replica logs, sends and applies:
 *
 * <pre>
 * size of the rest | TAG, previous term, entries not yet committed, index, term, time, kind, ticket | command
 * </pre>
 *
 * <p>The last two parts are the head and the body of its record in the node's log.
 */
public final class LogEntry {
  public enum Kind {
    COMMAND,
    /** Holds a whole {@link Membership}. Every term begins with one, perhaps with an epoch. */
    MEMBERSHIP,
    /** Each replica hashes its pages here. */
    VERIFY
  }

  static final int TAG = 1;

  /** Where the head starts. */
  static final int HEAD_OFFSET = Integer.BYTES;

  private static final byte[] NOTHING = {};
  private static final Kind[] KINDS = Kind.values();

  /** Roughly what an entry costs beyond its bytes, so that empty ones are bounded too. */
  private static final int OVERHEAD_BYTES = 64;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Lets a replay refuse an entry whose predecessor was lost to damage. */
  public long previousTerm;

  /** Lets a replay apply as it goes, and so hold few commands at a time. */
  public long commit;

  public long index;
  public long term;
  public long timeMillis;
  public Kind kind = Kind.COMMAND;

  /** Lets the replica that proposed it recognise it, or 0. */
  public long ticket;

  private final Decoder in = new Decoder();
  private int commandOffset;
  private int commandBytes;

  /** How much of the array the entry takes. */
  public static int size(byte[] encoded) {
    return HEAD_OFFSET + (int) INT.get(encoded, 0);
  }

  /** What it counts for in a message. */
  public static int weightBytes(byte[] encoded) {
    return size(encoded) + OVERHEAD_BYTES;
  }

  /** Null if the record is of another kind. */
  public static byte @Nullable [] from(LogRecord record, IntFunction<byte[]> arrays) {
    var head = new Decoder(record.head());
    if (head.remaining() == 0 || new Decoder(record.head()).u8() != TAG) return null;
    return join(head, new Decoder(record.body()), arrays);
  }

  /** Makes an encoded entry of all that is left of its two parts. */
  private static byte[] join(Decoder head, Decoder command, IntFunction<byte[]> arrays) {
    int headBytes = head.remaining();
    int commandBytes = command.remaining();
    byte[] encoded = arrays.apply(HEAD_OFFSET + headBytes + commandBytes);
    INT.set(encoded, 0, headBytes + commandBytes);
    System.arraycopy(head.array(), head.position(), encoded, HEAD_OFFSET, headBytes);
    System.arraycopy(
        command.array(), command.position(), encoded, HEAD_OFFSET + headBytes, commandBytes);
    return encoded;
  }

  /** Points at an entry, which starts the array. */
  @CanIgnoreReturnValue
  public LogEntry read(byte[] encoded) {
    in.borrow(encoded, HEAD_OFFSET, size(encoded) - HEAD_OFFSET);
    if (in.u8() != TAG) throw new MalformedException("not an entry");
    previousTerm = in.number();
    long uncommitted = in.number();
    readIdentity(in);
    commit = index - uncommitted;
    commandOffset = in.position();
    commandBytes = in.remaining();
    return this;
  }

  /** Reads the part of the head that a checkpoint keeps. */
  public void readIdentity(Decoder from) {
    index = from.number();
    term = from.number();
    timeMillis = from.number();
    kind = from.choice(KINDS);
    ticket = from.fixed64();
  }

  public void writeIdentity(Encoder out) {
    out.number(index).number(term).number(timeMillis).choice(kind).fixed64(ticket);
  }

  /** Encodes the fields as they have been set, with that command, and points at the result. */
  public void encode(Decoder command, Scratch scratch) {
    var head = scratch.entryHead;
    head.clear();
    writeIdentity(head.u8(TAG).number(previousTerm).number(index - commit));
    commandOffset = HEAD_OFFSET + head.size();
    commandBytes = command.remaining();
    in.borrow(join(in.borrow(head), command, scratch.newEntryArray), 0, 0);
  }

  public byte[] encoded() {
    return in.array();
  }

  /** Points at nothing, so that a large array can be collected. Returns that array. */
  public byte[] forget() {
    byte[] encoded = encoded();
    in.borrow(NOTHING, 0, 0);
    return encoded;
  }

  /** Borrowed, and read from its start again at each call. */
  public Decoder command() {
    return in.borrow(encoded(), commandOffset, commandBytes);
  }

  /** Returns the address of its record. */
  long appendTo(GroupStorage storage) {
    return storage.append(encoded(), HEAD_OFFSET, commandOffset - HEAD_OFFSET, commandBytes);
  }

  int recordBytes() {
    return GroupStorage.recordBytes(commandOffset - HEAD_OFFSET + commandBytes);
  }

  /** What follows the members in the entry that begins an epoch. */
  public @Nullable Epoch epoch() {
    var command = command();
    var _ = Membership.decode(command);
    return command.remaining() == 0 ? null : Epoch.decode(command);
  }
}
