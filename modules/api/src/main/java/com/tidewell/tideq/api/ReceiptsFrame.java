package com.tidewell.tideq.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;

/**
 * A delete or a change of visibility: a {@link CallHead}, and then each {@link Receipt}, in a
 * change with its new timeout. A change has its {@link AttemptStamp} before those.
 */
public final class ReceiptsFrame {
  private ReceiptsFrame() {}

  /** Writes one call after another. The call is complete after each receipt. */
  public static final class Writer {
    private int start;
    private int count;

    public void beginDelete(Encoder out) {
      begin(out, CallKind.DELETE);
    }

    public void addDelete(Encoder out, long sequence, long claim) {
      addReceipt(out, sequence, claim);
    }

    public void beginChange(Encoder out, long stamp) {
      begin(out, CallKind.CHANGE_VISIBILITY);
      out.fixed64(stamp);
    }

    public void addChange(Encoder out, long sequence, long claim, int visibilitySeconds) {
      addReceipt(out, sequence, claim);
      out.number(visibilitySeconds);
    }

    private void begin(Encoder out, CallKind kind) {
      start = out.size();
      count = 0;
      CallHead.write(out, kind);
    }

    private void addReceipt(Encoder out, long sequence, long claim) {
      out.number(sequence).number(claim);
      CallHead.patchCount(out, start, ++count);
    }
  }

  /** A cursor over a call's receipts. */
  public static final class Reader {
    private boolean changes;
    private int left;
    private long stamp;
    private long sequence;
    private long claim;
    private int visibilitySeconds;

    @CanIgnoreReturnValue
    public Reader open(CallHead head, Decoder in) {
      changes = head.kind() == CallKind.CHANGE_VISIBILITY;
      left = head.count();
      stamp = changes ? in.fixed64() : AttemptStamp.NONE;
      return this;
    }

    /** Reads the first receipt or the next, and returns whether there is one. */
    public boolean next(Decoder in) {
      if (left == 0) return false;
      left--;
      sequence = in.number();
      claim = in.number();
      visibilitySeconds = changes ? in.smallNumber() : 0;
      return true;
    }

    public long stamp() {
      return stamp;
    }

    public long sequence() {
      return sequence;
    }

    public long claim() {
      return claim;
    }

    public int visibilitySeconds() {
      return visibilitySeconds;
    }
  }
}
