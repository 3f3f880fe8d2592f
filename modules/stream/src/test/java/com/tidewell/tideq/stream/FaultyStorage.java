package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.LentRecords;
import com.tidewell.tideq.storage.Location;
import com.tidewell.tideq.storage.LogRecord;
import com.tidewell.tideq.storage.Pages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The real storage of one group, with faults that a test switches on and counters that it reads.
 */
final class FaultyStorage implements GroupStorage {
  /** What is wrong with a node's disk. It outlasts the node's restarts. */
  static final class Faults {
    boolean full;

    /** Bodies below these addresses read as damaged: in the log, and in cold files. */
    long damagedBelow;

    long damagedColdBelow;

    /** Whether damage goes unnoticed by the log's own checksum, as a misplaced write would. */
    boolean silent;

    /** Stops bulk writes once this many copies have been made. */
    long backedUpAfterCopies = Long.MAX_VALUE;

    /** While it is set, what waits for a sync is put here. */
    @Nullable List<Runnable> unsynced;

    long copies;
    long copiesByEvacuation;

    /** But for those of evacuations. */
    long reads;
  }

  private static final long COLD_FROM = 1L << 59;

  private final GroupStorage real;
  private final Faults faults;
  private long endAddress;
  private long coldEndAddress;

  FaultyStorage(GroupStorage real, Faults faults) {
    this.real = real;
    this.faults = faults;
  }

  /** Damages every record appended since this boot, and all before them. */
  void damageAll() {
    faults.damagedBelow = endAddress;
    faults.damagedColdBelow = coldEndAddress;
  }

  /** A snapshot's bodies may come while an evacuation is under way, so the time does not tell. */
  private static boolean isCalledByEvacuation() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(f -> f.getClassName().equals(Evacuation.class.getName())));
  }

  @Override
  public void copy(List<Bytes> bodies, Consumer<List<Location>> done) {
    faults.copies += bodies.size();
    if (isCalledByEvacuation()) faults.copiesByEvacuation += bodies.size();
    real.copy(bodies, done);
  }

  @Override
  public long append(byte[] source, int offset, int headBytes, int bodyBytes) {
    return real.append(source, offset, headBytes, bodyBytes);
  }

  @Override
  public boolean readCached(long address, int length, Decoder body) {
    return !isDamaged(address) && real.readCached(address, length, body);
  }

  @Override
  public @Nullable LogRecord readCached(Location location) {
    return isDamaged(location.address()) ? null : real.readCached(location);
  }

  @Override
  public void read(Location location, Consumer<@Nullable LogRecord> done) {
    real.read(location, through(location, true, done));
  }

  @Override
  public void borrow(List<Location> locations, Consumer<LentRecords> done) {
    boolean counts = !isCalledByEvacuation();
    real.borrow(
        locations,
        lent -> {
          var records = new ArrayList<@Nullable LogRecord>();
          for (var at : locations)
            through(at, counts, records::add).accept(lent.records().get(records.size()));
          done.accept(new LentRecords(records, lent.giveBack()));
        });
  }

  @Override
  public void readFromDisk(Location location, Consumer<@Nullable LogRecord> done) {
    real.readFromDisk(location, through(location, true, done));
  }

  @Override
  public void retain(long address, int length) {
    if (address >= COLD_FROM) coldEndAddress = Math.max(coldEndAddress, address + length);
    else endAddress = Math.max(endAddress, address + length);
    real.retain(address, length);
  }

  @Override
  public boolean isInMemory(long address, int length) {
    return real.isInMemory(address, length);
  }

  @Override
  public void readAhead(long fromAddress, long toAddress, Runnable done) {
    real.readAhead(fromAddress, toAddress, done);
  }

  @Override
  public long shareReadAhead(int shares) {
    return real.shareReadAhead(shares);
  }

  @Override
  public void expect(Expected rest) {
    real.expect(rest);
  }

  @Override
  public long unexpectedRoomBytes() {
    return real.unexpectedRoomBytes();
  }

  @Override
  public int fileBytes() {
    return real.fileBytes();
  }

  @Override
  public void evacuateWith(Evacuator evacuator) {
    real.evacuateWith(evacuator);
  }

  @Override
  public boolean isBackedUp() {
    return faults.copies >= faults.backedUpAfterCopies || real.isBackedUp();
  }

  @Override
  public void noteBulkPages() {
    real.noteBulkPages();
  }

  @Override
  public boolean areBulkPagesComing() {
    return real.areBulkPagesComing();
  }

  @Override
  public boolean arePagesBackedUp() {
    return real.arePagesBackedUp();
  }

  @Override
  public long unspentBytes() {
    return real.unspentBytes();
  }

  @Override
  public long roomBytes() {
    return real.roomBytes();
  }

  @Override
  public boolean isExhausted() {
    return real.isExhausted();
  }

  @Override
  public boolean isFull() {
    return faults.full || real.isFull();
  }

  @Override
  public Pages pages(int table) {
    return real.pages(table);
  }

  @Override
  public void replay(RecordVisitor visitor) {
    real.replay(visitor);
  }

  @Override
  public void whenSynced(Runnable task) {
    if (faults.unsynced != null) faults.unsynced.add(task);
    else real.whenSynced(task);
  }

  @Override
  public void whenSynced(long endAddress, Runnable task) {
    real.whenSynced(endAddress, task);
  }

  @Override
  public long syncedAddress() {
    return real.syncedAddress();
  }

  @Override
  public void release(long address, int length) {
    real.release(address, length);
  }

  @Override
  public void keepFrom(long address) {
    real.keepFrom(address);
  }

  @Override
  public void pinFrom(long address) {
    real.pinFrom(address);
  }

  @Override
  public void claimFrom(long address) {
    real.claimFrom(address);
  }

  @Override
  public long segmentBytes() {
    return real.segmentBytes();
  }

  @Override
  public void beforeCheckpoint(Runnable save) {
    real.beforeCheckpoint(save);
  }

  @Override
  public void checkpoint(Runnable done) {
    real.checkpoint(done);
  }

  @Override
  public long retainedBytes() {
    return real.retainedBytes();
  }

  @Override
  public List<Long> damagedFiles() {
    return real.damagedFiles();
  }

  @Override
  public long readErrors() {
    return real.readErrors();
  }

  @Override
  public long stalledMillis() {
    return real.stalledMillis();
  }

  @Override
  public Stop lastStop() {
    return real.lastStop();
  }

  @Override
  public void drop() {
    real.drop();
  }

  private Consumer<@Nullable LogRecord> through(
      Location location, boolean counts, Consumer<@Nullable LogRecord> done) {
    if (counts) faults.reads++;
    return record -> done.accept(isDamaged(location.address()) ? damage(record) : record);
  }

  private boolean isDamaged(long address) {
    return address < (address >= COLD_FROM ? faults.damagedColdBelow : faults.damagedBelow);
  }

  private @Nullable LogRecord damage(@Nullable LogRecord record) {
    if (record == null || !faults.silent) return null;
    var flipped = record.body().toArray();
    flipped[flipped.length - 1] ^= 1;
    return new LogRecord(record.head(), Bytes.wrap(flipped));
  }
}
