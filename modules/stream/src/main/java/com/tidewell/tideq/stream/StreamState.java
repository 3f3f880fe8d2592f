package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.storage.PageReader;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import com.tidewell.tideq.stream.retry.DedupTable;
import com.tidewell.tideq.stream.retry.DedupWindow;
import com.tidewell.tideq.stream.retry.KeyClock;
import com.tidewell.tideq.stream.retry.KeyDigest;
import com.tidewell.tideq.stream.retry.MarkRecords;
import com.tidewell.tideq.stream.retry.Marks;
import com.tidewell.tideq.stream.retry.RetriedKeys;
import com.tidewell.tideq.stream.retry.SendKeys;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The replicated state, as loaded from one table, and the rules by which commands change it. */
final class StreamState {
  private final Pages table;
  private final BodyStore bodies;
  private final List<Stream.Listener> listeners;
  private final MessageIndex index;
  private final DedupTable dedup;
  private final RetriedKeys retried;
  private final SendKeys sendKeys;
  private final KeyDigest keyDigest;
  private final KeyClock keyClock;
  private final Marks marks;
  private final MarkRecords records;
  private final InboxRows inbox;
  private final UnnotedArrivals unnoted;
  private final SendTraces traces;
  private final TailKeys tailKeys;
  private final MessageIndex.ReleaseListener dropReleased;
  private final Prefetcher prefetcher;

  @SuppressWarnings("UnusedVariable") // See Prefetcher.
  private long prefetched;

  private long reliedOn;
  private long savedReliedOn;

  /** What is added to the sequence numbers of this epoch. See {@link Serials}. */
  private long serialBase;

  /** This epoch began before that entry. It is not replicated. */
  private long indexInEpoch = Long.MAX_VALUE;

  StreamState(
      Pages table,
      BodyStore bodies,
      MessageIndex.ReleaseListener onRelease,
      List<Stream.Listener> listeners,
      long cacheBytes,
      DedupTable dedup) {
    this.table = table;
    this.bodies = bodies;
    this.listeners = listeners;
    index = new MessageIndex(table, cacheBytes);
    traces = new SendTraces(table, index);
    tailKeys = new TailKeys(table);
    dropReleased =
        (page, slots) -> {
          onRelease.released(page, slots);
          traces.drop(page, slots);
        };
    this.dedup = dedup;
    retried = new RetriedKeys(dedup.sibling(table, DedupWindow.RETRIED));
    sendKeys = new SendKeys(dedup, retried);
    keyDigest = new KeyDigest(dedup, retried.table());
    keyClock = new KeyClock(table, dedup);
    marks = new Marks(dedup);
    records = new MarkRecords(dedup.sibling(table, DedupWindow.MARK_RECORDS));
    inbox = new InboxRows(table);
    unnoted = new UnnotedArrivals(table);
    prefetcher = new Prefetcher(index, bodies, dedup);
    var row = table.get(RowKind.RELIED_ON.key());
    reliedOn = row == null ? 0 : new Decoder(row).number();
    savedReliedOn = reliedOn;
    var epoch = table.get(RowKind.EPOCH.key());
    serialBase = epoch == null ? 0 : new Decoder(epoch).number();
  }

  PageReader table() {
    return table;
  }

  MessageIndex index() {
    return index;
  }

  DedupTable dedup() {
    return dedup;
  }

  boolean hasKeys() {
    return !dedup.isEmpty() || !retried.table().isEmpty() || !records.table().isEmpty();
  }

  long keyCount() {
    return dedup.size() + retried.table().size() + records.table().size();
  }

  /** Frees the memory of the dedup keys. */
  void close() {
    keyDigest.close();
    dedup.close();
    retried.table().close();
    records.table().close();
  }

  SendKeys sendKeys() {
    return sendKeys;
  }

  KeyDigest keyDigest() {
    return keyDigest;
  }

  KeyClock keyClock() {
    return keyClock;
  }

  Marks marks() {
    return marks;
  }

  InboxRows inbox() {
    return inbox;
  }

  UnnotedArrivals unnoted() {
    return unnoted;
  }

  SendTraces traces() {
    return traces;
  }

  TailKeys tailKeys() {
    return tailKeys;
  }

  long serialBase() {
    return serialBase;
  }

  Prefetcher prefetcher() {
    return prefetcher;
  }

  long reliedOn() {
    return reliedOn;
  }

  /** Null stands for the usual outcome: an append has been stored as its subject's last message. */
  @Nullable StreamOutcome apply(
      Command command, long logIndex, long timeMillis, long address, int length) {
    indexInEpoch = Math.min(indexInEpoch, logIndex);
    dedup.expire(timeMillis);
    retried.table().expire(timeMillis);
    records.table().expire(timeMillis);
    return switch (command) {
      case Append append -> append(append, timeMillis, address, length);
      case Command.AppendOnce append -> appendOnce(append, timeMillis, address, length);
      case Command.AppendToInbox append ->
          appendToInbox(append, logIndex, timeMillis, address, length);
      case Command.FenceInbox _ -> {
        inbox.fence();
        yield new Done(0, false);
      }
      case Command.Forget forget -> {
        inbox.forget(forget);
        yield new Done(0, false);
      }
      case Command.ClearUnnoted(long throughIndex) -> {
        unnoted.clear(throughIndex);
        yield new Done(0, false);
      }
      case Command.Mark mark -> markUnlessRetried(mark, timeMillis);
      case Command.FormerMark mark -> {
        var subject = index.subject(mark.subject());
        yield marks.apply(mark, subject.last, obstacle(subject, mark.version()), timeMillis);
      }
      case Command.Fence(long id, long version) -> {
        var subject = index.subject(id);
        index.fence(subject, version);
        yield new Done(subject.last, false);
      }
      case Command.Seal(long id) -> {
        var subject = index.subject(id);
        index.seal(subject);
        yield new Done(subject.last, false);
      }
      case Command.Release release -> {
        prefetched = prefetcher.releases(release.ranges());
        for (var range : release.ranges()) index.release(range, dropReleased);
        reliedOn = Math.max(reliedOn, release.reliesOn());
        yield new Done(0, false);
      }
      case Command.Close(long id, long through) -> {
        if (through > closedThrough(id))
          table.put(RowKind.CLOSED_THROUGH.key(id, 0), numberRow(through));
        yield new Done(through, false);
      }
      case Command.IndexLabels(long id) -> {
        index.indexLabels(index.subject(id));
        yield new Done(0, false);
      }
      case Command.Wake wake -> tellWoken(wake.subject(), Waking.due(index, wake, timeMillis));
      case Command.WakeOne wake -> tellWoken(wake.subject(), Waking.one(index, wake, timeMillis));
      case Command.KeepTime measured -> {
        index.sleep().clock().apply(measured, timeMillis);
        yield new Done(0, false);
      }
      case Command.AgreeEpoch(long base) -> {
        traces.agree(base);
        yield new Done(0, false);
      }
      case Command.ReadClocks(var reading, boolean keepsLast) -> {
        keyClock.apply(reading, keepsLast, timeMillis);
        yield new Done(0, false);
      }
      case Command.Tick _ -> new Done(0, false);
    };
  }

  long indexInEpoch() {
    return indexInEpoch;
  }

  void begin(Epoch epoch) {
    indexInEpoch = Long.MAX_VALUE;
    serialBase = epoch.skipFrom(serialBase, Stream.SERIAL_BITS_PER_MILLI);
    table.put(RowKind.EPOCH.key(), numberRow(serialBase));
  }

  void leap(long losses) {
    if (traces.isEnabled()) tailKeys.save(dedup, losses);
    index.leap(losses);
  }

  void save() {
    index.save();
    dedup.save();
    retried.table().save();
    records.table().save();
    if (reliedOn != savedReliedOn) table.put(RowKind.RELIED_ON.key(), numberRow(reliedOn));
    savedReliedOn = reliedOn;
    unnoted.save();
  }

  /** Only once all have woken, since a listener may read the stream. */
  private StreamOutcome tellWoken(long subject, LongList woken) {
    for (var listener : listeners) listener.woke(subject, woken);
    return new Done(0, false);
  }

  private StreamOutcome markUnlessRetried(Command.Mark mark, long timeMillis) {
    var retry = retried.find(DedupTable.Use.MARK, mark.subject(), mark.key(), timeMillis);
    if (retry != null) return retry;
    if (retried.isBarred(mark.subject(), mark.key(), timeMillis)) return Refused.LOCKED_OUT;
    var subject = index.subject(mark.subject());
    var byName = mark.byName();
    boolean isRecorded = byName != null && records.has(byName, timeMillis);
    var obstacle =
        isRecorded
                || retried.isOvertaken(DedupTable.Use.MARK, mark.subject(), mark.key(), timeMillis)
            ? Refused.LOCKED_OUT
            : obstacle(subject, mark.version());
    var outcome = marks.apply(mark, subject.last, obstacle, timeMillis);
    if (byName == null) keepIfRetried(mark, outcome, timeMillis);
    else if (obstacle == null) records.add(byName, timeMillis);
    return outcome;
  }

  /**
   * Before format 7, only the marks of retries were kept for longer, and only while there was room.
   */
  private void keepIfRetried(Command.Mark mark, StreamOutcome outcome, long timeMillis) {
    if (mark.isDoubtfulRetry() && (outcome == Refused.LOCKED_OUT || outcome instanceof Done))
      retried.keepInDoubt(DedupTable.Use.MARK, mark.subject(), mark.key(), timeMillis);
    if (mark.key().attempt() != AttemptTag.RETRY) return;
    if (outcome == Refused.LOCKED_OUT) retried.bar(mark.subject(), mark.key(), timeMillis);
    else if (outcome instanceof Done done)
      retried.keep(DedupTable.Use.MARK, mark.subject(), mark.key(), done.sequence(), timeMillis);
  }

  private @Nullable StreamOutcome append(Append append, long timeMillis, long address, int length) {
    var subject = index.subject(append.subject);
    var obstacle = obstacle(subject, append.version);
    if (obstacle == null && append.isProbe()) obstacle = Refused.DISK_FULL;
    // A key that shares its hash may be put where later attempts do not meet it.
    boolean isTraceable = traces.areKeptIn(serialBase) && !sendKeys.hasHashOf(append, timeMillis);
    var answer = sendKeys.admit(append, obstacle, subject.last + 1, timeMillis);
    if (answer != null) return answer;
    store(subject, append.tag, append.bodyBytes(), append.checksum, timeMillis, address, length);
    if (isTraceable && subject.isEarlyInItsEpoch(subject.last, timeMillis)) {
      long serial = subject.serial(subject.last);
      traces.keepWithLast(
          subject.id, new SendTrace(subject.id, serial, index.losses(), append.key(), timeMillis));
    }
    return null;
  }

  private static @Nullable Refused obstacle(Subject subject, long version) {
    if (subject.sealed) return Refused.SEALED;
    return version < subject.fencedVersion ? Refused.STALE_VERSION : null;
  }

  long closedThrough(long subject) {
    var row = table.get(RowKind.CLOSED_THROUGH.key(subject, 0));
    return row == null ? 0 : new Decoder(row).number();
  }

  OptionalLong lastNumber(long subject, long source) {
    var row = table.get(RowKind.SOURCE.key(subject, source));
    return row == null ? OptionalLong.empty() : OptionalLong.of(new Decoder(row).number());
  }

  private StreamOutcome appendOnce(
      Command.AppendOnce append, long timeMillis, long address, int length) {
    var highest = lastNumber(append.subject(), append.source());
    if (highest.isPresent() && append.number() <= highest.getAsLong()) {
      return new Done(0, true);
    }
    var subject = index.subject(append.subject());
    if (subject.sealed) return Refused.SEALED;
    table.put(RowKind.SOURCE.key(append.subject(), append.source()), numberRow(append.number()));
    var content = append.content();
    long sequence = subject.last + 1;
    int bodyBytes = content.body().length();
    store(subject, content.tag(), bodyBytes, content.checksum(), timeMillis, address, length);
    return new Done(sequence, false);
  }

  private StreamOutcome appendToInbox(
      Command.AppendToInbox append, long logIndex, long timeMillis, long address, int length) {
    var channel = append.channel();
    var span = append.inOrder() ? Inbox.Span.of(append.memo()) : null;
    var earlier = append.inOrder() ? null : inbox.find(channel, append.number());
    if (earlier != null) return new Done(earlier.sequence(), true);
    if (inbox.isForgotten(channel, append.losses(), append.number(), span))
      return new Done(0, true);
    if (span != null && inbox.hasRetryOf(channel, span, append.number())) {
      inbox.raiseFloor(channel, span, append.number());
      return new Done(0, true);
    }
    if (inbox.shutsOut(append.fences())) return Refused.STALE_VERSION;
    var trace = traces.ofSource(append, span);
    var subject = index.subject(channel.subject());
    if (subject.sealed) return Refused.SEALED;
    var content = append.content();
    long sequence = subject.last + 1;
    if (span != null)
      inbox.addRowsOf(channel, span, append.number(), sequence, content.tag(), logIndex);
    if (span != null) inbox.raiseFloor(channel, span, append.number());
    else if (append.inOrder()) inbox.raiseFloor(channel, append.losses(), append.number());
    else
      inbox.add(
          new Inbox.Row(
              channel, append.number(), sequence, content.tag(), logIndex, append.memo()));
    int bodyBytes = content.body().length();
    store(subject, content.tag(), bodyBytes, content.checksum(), timeMillis, address, length);
    if (trace != null) traces.keepWithLast(subject.id, trace);
    long serial = append.number() + (span == null ? 0 : span.base());
    unnoted.add(new Inbox.Arrival(logIndex, channel, append.inOrder(), serial, sequence));
    return new Done(sequence, false);
  }

  private void store(
      Subject subject,
      long tag,
      int bodyBytes,
      int checksum,
      long timeMillis,
      long address,
      int length) {
    subject.useSerialBase(serialBase, timeMillis);
    long sequence = index.append(subject, timeMillis, tag, bodyBytes, checksum);
    bodies.placeLast(subject.id, sequence, address, length);
    for (int i = 0; i < listeners.size(); i++)
      listeners.get(i).appended(subject.id, sequence, timeMillis, tag, bodyBytes);
  }

  private static Bytes numberRow(long value) {
    return new Encoder(10).number(value).toBytes();
  }
}
