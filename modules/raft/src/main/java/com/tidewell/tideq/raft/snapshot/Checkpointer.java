package com.tidewell.tideq.raft.snapshot;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.MalformedException;
import com.tidewell.tideq.raft.log.CommitMark;
import com.tidewell.tideq.raft.log.HardState;
import com.tidewell.tideq.raft.log.LogEntry;
import com.tidewell.tideq.raft.log.RaftLog;
import com.tidewell.tideq.raft.log.SnapshotPoint;
import com.tidewell.tideq.raft.replica.Core;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves a replica with each checkpoint, so that nothing before it needs replay, and restores it.
 *
 * <p>The page is: format, hard state, which table is live, the applied point, the unapplied entries
 * with their locations, and how far a snapshot has been pulled. The unapplied commands are copied
 * into it, so that applying never has to wait for a read. Their records are retained as well, since
 * the machine may yet want to keep them.
 */
public final class Checkpointer {
  private static final int FORMAT = 1;
  private static final Bytes KEY = Bytes.utf8("replica");

  private final Core<?> core;
  private final GroupStorage storage;
  private final RaftLog log;
  private final Pages pages;
  private List<Location> retained = new ArrayList<>();
  private @Nullable Bytes saved;

  public Checkpointer(Core<?> core) {
    this.core = core;
    storage = core.group.storage;
    log = core.log;
    pages = storage.pages(0);
  }

  /** Writes the page of a replica that has applied all its entries, and pulls no snapshot. */
  static void seed(GroupStorage storage, HardState state, SnapshotPoint point) {
    var out = new Encoder(256).u8(FORMAT).value(state).bool(false).value(point).number(0);
    storage.pages(0).put(KEY, out.fixed64(0).bytes(Bytes.EMPTY).toBytes());
  }

  static boolean isSaved(GroupStorage storage) {
    return storage.pages(0).get(KEY) != null;
  }

  public void recover() {
    saved = pages.get(KEY);
    if (saved != null) restore(new Decoder(saved));
    core.machine.load(core.tables.live());
    storage.replay(this::replay);
    // Only damage can leave the term behind the log.
    if (core.term() < log.lastTerm()) core.hardStateLog.vote(log.lastTerm(), 0);
    var time = core.hardStateLog.state().time();
    core.clock.heard(time.term(), time.millis(), log);
    storage.beforeCheckpoint(this::save);
  }

  /** Saves for the last time, so that later checkpoints leave the machine alone. */
  public void close() {
    save();
    storage.beforeCheckpoint(() -> {});
    storage.keepFrom(Long.MAX_VALUE);
    storage.pinFrom(Long.MAX_VALUE);
    storage.claimFrom(Long.MAX_VALUE);
  }

  private void save() {
    core.machine.save();
    log.boundWindow();
    // A group that is behind has megabytes unapplied, and its loop would wait for each doubling.
    var out = new Encoder(256 + (int) Math.min(log.unappliedBytes(), 1 << 30));
    out.u8(FORMAT).value(core.hardStateLog.state()).bool(core.tables.isFlipped());
    out.value(log.appliedPoint()).number(log.lastIndex() - log.appliedIndex());
    var entry = new LogEntry();
    var unapplied = new ArrayList<Location>();
    for (long index = log.appliedIndex() + 1; index <= log.lastIndex(); index++) {
      var location = log.window().location(index);
      var command = entry.read(log.unapplied(index)).command();
      entry.writeIdentity(out.number(command.remaining()).raw(command, command.remaining()));
      out.number(location.address()).number(location.length());
      unapplied.add(location);
    }
    core.puller.saveProgress(out);
    out.value(core.divergence);
    var page = out.toBytes();
    if (page.equals(saved)) return;
    pages.put(KEY, page);
    // A page with commands is not worth holding on the heap just to spot the next idle checkpoint.
    saved = unapplied.isEmpty() ? page : null;
    unapplied.forEach(storage::retain);
    retained.forEach(storage::release);
    retained = unapplied;
  }

  private void restore(Decoder in) {
    int format = in.u8();
    if (format != FORMAT) throw new MalformedException("unknown replica format " + format);
    core.hardStateLog.restore(HardState.decode(in));
    if (in.bool()) core.tables.flip();
    var point = SnapshotPoint.decode(in);
    if (point.index() > 0) log.reset(point);
    for (long n = in.number(); n > 0; n--) {
      var command = in.view(in.smallNumber(), new Decoder());
      var entry = new LogEntry();
      entry.readIdentity(in);
      entry.previousTerm = log.lastTerm();
      entry.commit = log.appliedIndex();
      entry.encode(command, core.group.scratch);
      var location = new Location(in.number(), in.smallNumber());
      log.restore(entry, location);
      retained.add(location);
    }
    core.puller.restoreProgress(in);
    core.divergence.restore(in);
  }

  /** A record of any other kind is the machine's. */
  private void replay(Location location, LogRecord record) {
    byte[] encoded = LogEntry.from(record, core.group.scratch.newEntryArray);
    if (encoded == null) {
      var state = HardState.from(record);
      if (state != null) core.hardStateLog.restore(state);
      var mark = CommitMark.from(record);
      if (mark != null
          && mark.index() > log.appliedIndex()
          && log.contains(mark.index(), mark.term())) core.applyUpTo(mark.index());
      return;
    }
    var entry = new LogEntry().read(encoded);
    long previous = entry.index - 1;
    // What does not fit follows damage, and has been or will be fetched again.
    if (previous < log.appliedIndex() || !log.contains(previous, entry.previousTerm)) return;
    log.restore(entry, location);
    core.applyUpTo(entry.commit);
  }
}
