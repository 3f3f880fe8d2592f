package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Prefetchable;
import org.jspecify.annotations.Nullable;

/** A create or a swap that has just been applied. It is valid until the listener returns. */
public final class Change {
  private final Encoder before = new Encoder(64);
  private final Decoder view = new Decoder();

  /** The new value lies in the log entry that is being applied. */
  private byte[] entry = {};

  private int valueOffset;
  private int valueBytes;
  private long space;
  private long key;
  private long revision;
  private long revisionBefore;
  private @Nullable Prefetchable attachment;

  Change() {}

  public long space() {
    return space;
  }

  public long key() {
    return key;
  }

  public long revision() {
    return revision;
  }

  /** 0 for a create. */
  public long revisionBefore() {
    return revisionBefore;
  }

  /** Valid until this or {@link #valueBefore} is called again. */
  public Decoder value() {
    return view.borrow(entry, valueOffset, valueBytes);
  }

  /** What a swap has replaced. */
  public Decoder valueBefore() {
    return view.borrow(before);
  }

  /** See {@link StateStore#attach}. */
  public @Nullable Prefetchable attachment() {
    return attachment;
  }

  int prefetch() {
    return before.array().length + view.position();
  }

  void replaces(long oldRevision, Decoder oldValue) {
    revisionBefore = oldRevision;
    before.clear();
    before.raw(oldValue, oldValue.remaining());
  }

  void replacesNothing() {
    revisionBefore = 0;
  }

  void stores(Space changed, long changedKey, long newRevision, Decoder newValue) {
    space = changed.space;
    attachment = changed.attachment;
    key = changedKey;
    revision = newRevision;
    entry = newValue.array();
    valueOffset = newValue.position();
    valueBytes = newValue.remaining();
  }
}
