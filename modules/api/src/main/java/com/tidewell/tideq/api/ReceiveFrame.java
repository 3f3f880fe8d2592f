package com.tidewell.tideq.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A receive: a {@link CallHead}, the visibility timeout, and perhaps a {@link Recipient}. See
 * {@link Call.Receive}.
 */
public final class ReceiveFrame {
  private ReceiveFrame() {}

  public static void write(
      Encoder out,
      int max,
      int visibilitySeconds,
      int waitMillis,
      long attempt,
      long stamp,
      boolean replay,
      int allowanceBytes,
      boolean takesFewer) {
    CallHead.write(out, CallKind.RECEIVE, max, waitMillis, replay, allowanceBytes, takesFewer);
    CallHead.undated(out).fixed64(attempt).signed(stamp).number(visibilitySeconds);
  }

  /** Ends the receive that begins at {@code start}. It needs version 9. */
  public static void nameRecipient(
      Encoder out, int start, long account, Bytes keyIds, boolean isWary) {
    CallHead.patchNamesRecipient(out, start);
    out.number(account).bool(isWary).bytes(keyIds);
  }

  /** Reads what follows the head, of one receive after another. */
  public static final class Reader {
    private int visibilitySeconds;
    private boolean namesRecipient;
    private long account;
    private boolean isWary;
    private Bytes keyIds = Bytes.EMPTY;

    @CanIgnoreReturnValue
    public Reader read(CallHead head, Decoder in) {
      visibilitySeconds = in.smallNumber();
      namesRecipient = head.namesRecipient();
      if (!namesRecipient) return this;
      account = in.number();
      isWary = in.bool();
      int length = in.smallNumber();
      if (length % Integer.BYTES != 0) throw new MalformedException("a part of a key's ID");
      int at = in.take(length);
      if (!Arrays.equals(keyIds.array(), 0, keyIds.length(), in.array(), at, at + length))
        keyIds = Bytes.wrap(Arrays.copyOfRange(in.array(), at, at + length));
      return this;
    }

    public int visibilitySeconds() {
      return visibilitySeconds;
    }

    /** Null if it names no recipient. Nodes mostly hold the same keys, so receives share these. */
    public @Nullable Bytes keyIds() {
      return namesRecipient ? keyIds : null;
    }

    public long account() {
      return account;
    }

    public boolean isWary() {
      return isWary;
    }

    @Nullable Recipient recipient() {
      return namesRecipient ? new Recipient(account, keyIds, isWary) : null;
    }
  }
}
