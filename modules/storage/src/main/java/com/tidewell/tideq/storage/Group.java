package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.PageDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An attached group. All of it belongs to the group's loop, but for the volatile fields. */
final class Group implements GroupStorage {
  /** The parts of the node that every group uses. */
  record Shared(
      StorageSettings settings,
      ClusterVersion version,
      LogBuffer buffer,
      ColdWriter coldWriter,
      ColdReads coldReads,
      PageDatabase database,
      Checkpointer checkpointer,
      Reclaimer reclaimer,
      Room room,
      Stop lastStop) {}

  /** However busy the others are, a group may fill this part of the share of changed pages. */
  private static final int OWN_PAGES_DIVISOR = 32;

  private final int id;
  private final Shared node;
  private final LoopLog log;
  private final GroupPages pages;
  private final LiveBytes liveBytes;

  private List<Location> unreplayed;
  private List<ColdReads.Request> reads = new ArrayList<>();
  private List<Runnable> checkpointWaiters = new ArrayList<>();
  private List<Long> coldWrites = new ArrayList<>();
  private int drops;
  private int readAheadShares;
  private @Nullable Runnable save;
  private @Nullable Evacuator evacuator;

  /** The end of the last record of this run. */
  private long appendedEnd;

  /** Records from here on are not in the pages as of the last cut. */
  private long replayFrom;

  /** The end of the last record that the owner knows of, and so will put into pages. */
  private long toldEnd;

  private boolean saving;
  private volatile boolean hasData;
  private volatile long keepFrom = Long.MAX_VALUE;
  private volatile long pinFrom = Long.MAX_VALUE;
  private volatile long claimFrom = Long.MAX_VALUE;

  Group(int id, SavedGroup saved, Shared node, LoopLog log) {
    this.id = id;
    this.node = node;
    this.log = log;
    this.pages =
        new GroupPages(
            id,
            node.database,
            node.coldReads::inBackground,
            task -> loop().execute(task),
            this::changed);
    this.liveBytes = new LiveBytes(saved.liveBytes);
    this.unreplayed = saved.unreplayed;
    this.replayFrom = saved.replayFrom;
    this.toldEnd = saved.replayFrom;
    this.hasData = saved.hasData;
  }

  @Override
  public Pages pages(int table) {
    return pages.table(table);
  }

  @Override
  public void replay(RecordVisitor visitor) {
    var locations = unreplayed;
    if (locations.isEmpty()) return;
    unreplayed = List.of();
    toldEnd = Math.max(toldEnd, locations.getLast().end());
    changed(0);
    node.coldReads.readNow(
        id,
        locations,
        (at, record) -> visitor.visit(at, Invariant.present(record, "a recovered record")));
  }

  @Override
  public long append(byte[] source, int offset, int headBytes, int bodyBytes) {
    long address = log.append(id, source, offset, headBytes, bodyBytes);
    appended(address + GroupStorage.recordBytes(headBytes + bodyBytes));
    changed(0);
    return address;
  }

  /** A full node has only the room that its log owns. */
  @Override
  public void copy(List<Bytes> bodies, Consumer<List<Location>> done) {
    if (bodies.isEmpty() || node.room.isExhausted()) {
      done.accept(appendEach(bodies));
      return;
    }
    int dropsBefore = drops;
    var write = node.coldWriter.prepare(id, bodies);
    node.coldWriter.submit(
        write,
        loop(),
        () -> {
          coldWrites.add(write.file());
          node.checkpointer.noteChange(0);
          if (drops != dropsBefore) done.accept(List.of());
          else done.accept(write.isWritten() ? write.locations() : appendEach(write.bodies()));
          write.giveBack();
        });
  }

  @Override
  public void whenSynced(Runnable task) {
    log.syncWaits.add(appendedEnd, task);
  }

  @Override
  public void whenSynced(long endAddress, Runnable task) {
    log.syncWaits.add(endAddress, task);
  }

  @Override
  public long syncedAddress() {
    return node.buffer.syncedAddress();
  }

  @Override
  public @Nullable LogRecord readCached(Location location) {
    return log.cachedReads.view(id, location);
  }

  @Override
  public boolean readCached(long address, int length, Decoder body) {
    return log.cachedReads.viewBody(id, address, length, body);
  }

  @Override
  public void read(Location location, Consumer<@Nullable LogRecord> done) {
    var cached = log.cachedReads.copy(id, location);
    if (cached != null) {
      loop().execute(() -> done.accept(cached));
    } else {
      readCold(location, done);
    }
  }

  @Override
  public boolean isInMemory(long address, int length) {
    return log.cachedReads.holds(address, length);
  }

  @Override
  public void readAhead(long fromAddress, long toAddress, Runnable done) {
    node.coldReads.readAhead(fromAddress, toAddress, loop(), done);
  }

  @Override
  public long shareReadAhead(int shares) {
    int more = shares - readAheadShares;
    readAheadShares = shares;
    return node.coldReads.shareReadAhead(more);
  }

  @Override
  public void borrow(List<Location> locations, Consumer<LentRecords> done) {
    node.coldReads.borrow(id, locations, loop(), done);
  }

  @Override
  public void readFromDisk(Location location, Consumer<@Nullable LogRecord> done) {
    if (!location.isCold() && location.end() > node.buffer.syncedAddress()) read(location, done);
    else readCold(location, done);
  }

  @Override
  public void retain(long address, int length) {
    count(address, length);
  }

  @Override
  public void release(long address, int length) {
    count(address, -length);
  }

  @Override
  public void keepFrom(long address) {
    keepFrom = address;
  }

  @Override
  public void pinFrom(long address) {
    pinFrom = address;
  }

  @Override
  public void claimFrom(long address) {
    claimFrom = address;
  }

  @Override
  public long segmentBytes() {
    return Addresses.SEGMENT_SPAN;
  }

  @Override
  public void beforeCheckpoint(Runnable save) {
    this.save = save;
  }

  @Override
  public void evacuateWith(Evacuator evacuator) {
    this.evacuator = evacuator;
  }

  @Override
  public void checkpoint(Runnable done) {
    checkpointWaiters.add(done);
    node.checkpointer.request();
  }

  @Override
  public boolean isBackedUp() {
    return node.buffer.isBackedUp() || node.room.isAwaited();
  }

  @Override
  public void noteBulkPages() {
    node.checkpointer.noteBulk(loop().nowMillis());
  }

  @Override
  public boolean areBulkPagesComing() {
    return node.checkpointer.isBulkComing(loop().nowMillis());
  }

  @Override
  public boolean arePagesBackedUp() {
    return node.checkpointer.isBehind()
        && pages.unsavedBytes() > node.settings.unsavedPageBytes() / OWN_PAGES_DIVISOR;
  }

  @Override
  public boolean isFull() {
    return node.room.isFull();
  }

  @Override
  public long roomBytes() {
    return node.room.unreservedBytes();
  }

  @Override
  public void expect(Expected rest) {
    node.room.expect(id, rest);
  }

  @Override
  public long unexpectedRoomBytes() {
    return node.room.unreservedBytes() - node.room.expected().bytes();
  }

  @Override
  public int fileBytes() {
    return node.settings.segmentBytes();
  }

  @Override
  public boolean isExhausted() {
    return node.room.isExhausted();
  }

  @Override
  public long unspentBytes() {
    return node.room.unspentBytes();
  }

  @Override
  public long retainedBytes() {
    return liveBytes.total();
  }

  @Override
  public List<Long> damagedFiles() {
    return node.reclaimer.damagedAmong(segment -> liveBytes.in(segment) > 0);
  }

  @Override
  public long readErrors() {
    return node.coldReads.errors(id);
  }

  @Override
  public long stalledMillis() {
    return node.buffer.stalledMillis();
  }

  @Override
  public Stop lastStop() {
    return node.lastStop;
  }

  /** The note orders the drop in the log, so a new replica never replays onto the old pages. */
  @Override
  public void drop() {
    appended(log.append(new Note.Dropped(id)));
    drops++;
    pages.clearAll();
    liveBytes.clear();
    unreplayed = List.of();
    save = null;
    evacuator = null;
    keepFrom = Long.MAX_VALUE;
    pinFrom = Long.MAX_VALUE;
    claimFrom = Long.MAX_VALUE;
    changed(0);
    hasData = false;
  }

  int id() {
    return id;
  }

  Loop loop() {
    return log.loop();
  }

  boolean hasData() {
    return hasData;
  }

  long keptFrom() {
    return keepFrom;
  }

  long pinnedFrom() {
    return pinFrom;
  }

  long claimedFrom() {
    return claimFrom;
  }

  /** Has the owner save, and hands over all that has changed since the last cut. */
  GroupCut cut() {
    var changes = pages.seal(this::saveOwner);
    var changedLiveBytes = liveBytes.takeChanges();
    boolean awaitsReplay = !unreplayed.isEmpty();
    boolean changed = !changes.isEmpty() || !changedLiveBytes.isEmpty() || toldEnd != replayFrom;
    if (!awaitsReplay) replayFrom = toldEnd;
    var row = changed ? SavedGroup.row(id, replayFrom, hasData) : null;
    var cut =
        new GroupCut(
            this, row, changes, changedLiveBytes, coldWrites, awaitsReplay, checkpointWaiters);
    coldWrites = new ArrayList<>();
    checkpointWaiters = new ArrayList<>();
    return cut;
  }

  /** It is durable too, if it has waiters. */
  void cutIsWritten(GroupCut cut) {
    pages.written();
    cut.waiters().forEach(Runnable::run);
  }

  void evacuate(List<Long> segments, Haste haste, BooleanSupplier isCalledOff, Runnable done) {
    var held = segments.stream().filter(segment -> liveBytes.in(segment) > 0).toList();
    if (evacuator == null || held.isEmpty()) done.run();
    else evacuator.evacuate(held, haste, isCalledOff, done);
  }

  private List<Location> appendEach(List<Bytes> bodies) {
    var locations = new ArrayList<Location>(bodies.size());
    for (var body : bodies) {
      long address = append(body.array(), body.offset(), 0, body.length());
      locations.add(new Location(address, GroupStorage.recordBytes(body.length())));
    }
    return locations;
  }

  private void saveOwner() {
    saving = true;
    if (save != null) save.run();
    saving = false;
  }

  private void appended(long endAddress) {
    appendedEnd = endAddress;
    toldEnd = endAddress;
  }

  private void count(long address, long bytes) {
    long live = liveBytes.add(Addresses.segment(address), bytes);
    Invariant.check(live >= 0, "group %d released more at %d than it retained", id, address);
    changed(0);
  }

  /** What the save itself changes is in this checkpoint, and must not call for another. */
  private void changed(int pageBytes) {
    if (!hasData) hasData = true;
    if (!saving) node.checkpointer.noteChange(pageBytes);
  }

  private void readCold(Location location, Consumer<@Nullable LogRecord> done) {
    if (reads.isEmpty()) loop().atEndOfTurn(this::submitReads);
    reads.add(new ColdReads.Request(location, done));
  }

  private void submitReads() {
    node.coldReads.submit(id, reads, loop());
    reads = new ArrayList<>();
  }
}
