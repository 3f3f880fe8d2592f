package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * An entry as a record of the node's log. The body is the command, and the head is
 *
 * <pre>TAG, previous term, entries not yet committed, index, term, time, kind, ticket</pre>
 *
 * @param previousTerm lets a replay refuse an entry whose predecessor was lost to damage
 * @param commit lets a replay apply as it goes, and so hold few commands at a time
 */
record StoredEntry(long previousTerm, long commit, Entry entry) {
  static final int TAG = 1;

  Location appendTo(GroupStorage storage) {
    var head = new Encoder(48).u8(TAG).number(previousTerm).number(entry.index() - commit);
    return storage.append(entry.encodeHead(head).toBytes(), entry.command());
  }

  /** Null if the record is of another kind. */
  static @Nullable StoredEntry from(LogRecord record) {
    var head = new Decoder(record.head());
    if (head.remaining() == 0 || head.u8() != TAG) return null;
    long previousTerm = head.number();
    long uncommitted = head.number();
    var entry = Entry.decodeHead(head, record.body());
    return new StoredEntry(previousTerm, entry.index() - uncommitted, entry);
  }
}
