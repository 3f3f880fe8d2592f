package com.tidewell.tideq.cluster.retry;

import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.retry.NoteRow.Note;
import java.util.ArrayList;
import java.util.List;

/**
 * The form of the notes of calls that have left a full {@link NoteRow}. A page never changes, and
 * all its notes count as being of its newest one's second.
 *
 * <pre>
 * | count | each hash | that second | each account, signed second, outcome and tag |
 * </pre>
 */
final class NotePage {
  /** A row is written whole for each call, and so is kept this short. */
  static final int NOTES = 32;

  private NotePage() {}

  static Bytes encode(List<Note> notes) {
    var out = new Encoder(1024).number(notes.size());
    for (var note : notes) out.fixed64(note.call().hash());
    out.number(newestSeconds(notes));
    for (var note : notes) {
      out.number(note.account()).number(note.call().signedSeconds()).bool(note.found());
      AttemptTag.encode(out, note.call().attempt());
    }
    return out.toBytes();
  }

  static List<Note> decode(Bytes page) {
    var in = new Decoder(page);
    List<Long> hashes = in.list(Decoder::fixed64);
    long notedSeconds = in.number();
    var notes = new ArrayList<Note>(hashes.size());
    for (long hash : hashes) {
      long account = in.number();
      long signedSeconds = in.number();
      boolean found = in.bool();
      var call = new CallStamp(hash, AttemptTag.decode(in), signedSeconds);
      notes.add(new Note(account, call, found, notedSeconds, null, NoteRow.THIS_REVISION));
    }
    return notes;
  }

  static boolean has(Bytes page, long hash) {
    var in = new Decoder(page);
    for (long left = in.number(); left > 0; left--) if (in.fixed64() == hash) return true;
    return false;
  }

  private static long newestSeconds(List<Note> notes) {
    return notes.stream().mapToLong(Note::notedSeconds).max().orElseThrow();
  }
}
