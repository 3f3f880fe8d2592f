package com.tidewell.tideq.storage.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Invariant;
import com.tidewell.tideq.base.disk.CorruptPagesException;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageChange;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.base.disk.PageView;
import com.tidewell.tideq.base.disk.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/** The page database on RocksDB. */
final class RocksPages implements PageDatabase {
  enum Mode {
    CREATE,
    OPEN,
    INSPECT
  }

  @FunctionalInterface
  private interface Call<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  @FunctionalInterface
  private interface Action {
    void run() throws RocksDBException;
  }

  /** Left by a run that met damage, since opening might not meet it again. */
  private static final String CORRUPT_MARK = "CORRUPT";

  /** Left by a run that met a failed read, so that the next start checks every block. */
  private static final String UNREADABLE_MARK = "UNREADABLE";

  /** Only its text tells a failed read from a file that cannot be opened. */
  private static final Pattern FAILED_READ = Pattern.compile("While (pread|reading file)");

  /** Up to this size, opening checks every block. That takes well under a second. */
  private static final long VERIFY_UP_TO_BYTES = 256 << 20;

  private final Path directory;
  private final Mode mode;
  private final RocksOptions options;
  private final RocksDB db;

  /** A call on a closed database would crash the process, so closing waits for calls under way. */
  private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

  private boolean closed;

  private RocksPages(Path directory, Mode mode, RocksOptions options, RocksDB db) {
    this.directory = directory;
    this.mode = mode;
    this.options = options;
    this.db = db;
  }

  static RocksPages open(Path directory, Mode mode, long cacheBytes, int openFiles) {
    RocksOptions.loadLibrary();
    if (mode != Mode.CREATE) checkFiles(directory);
    var pages =
        openDatabase(directory, mode, new RocksOptions(cacheBytes, openFiles, mode == Mode.CREATE));
    try {
      var mark = directory.resolve(UNREADABLE_MARK);
      if (pages.sizeBytes() <= VERIFY_UP_TO_BYTES || Io.exists(mark))
        pages.run(pages.db::verifyChecksum);
      if (mode != Mode.INSPECT) Io.run(mark, () -> Files.deleteIfExists(mark));
      return pages;
    } catch (RuntimeException e) {
      pages.close();
      throw e;
    }
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    return read(null, key);
  }

  @Override
  public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
    run(() -> iterate(null, from, to, visitor));
  }

  @Override
  public void write(Iterable<PageChange> changes) {
    run(() -> {
      try (var batch = new RocksBatch()) {
        for (var change : changes) batch.add(change);
        db.write(options.write, batch.steps());
      }
    });
  }

  @Override
  public void flush() {
    run(() -> db.flush(options.flush));
  }

  @Override
  public PageView snapshot() {
    return new Frozen(call(db::getSnapshot));
  }

  @Override
  public long sizeBytes() {
    return call(() -> db.getLongProperty("rocksdb.total-sst-files-size"));
  }

  @Override
  public void close() {
    lifetime.writeLock().lock();
    try {
      closed = true;
      db.close();
      options.close();
    } finally {
      lifetime.writeLock().unlock();
    }
  }

  /** RocksDB reports a lost manifest like a lack of permission, which is no reason to rebuild. */
  private static void checkFiles(Path directory) {
    if (Io.exists(directory.resolve(CORRUPT_MARK))) {
      throw new CorruptPagesException("an earlier run met a bad checksum", null);
    }
    var current = directory.resolve("CURRENT");
    String manifest = Files.notExists(current) ? "" : readText(current);
    if (!manifest.matches("MANIFEST-\\d+\n")
        || Files.notExists(directory.resolve(manifest.strip()))) {
      throw new CorruptPagesException("its manifest is missing", null);
    }
  }

  private static String readText(Path file) {
    return Io.get(
        file,
        () -> {
          try (var in = Files.newInputStream(file)) {
            return new String(Io.read(file, in::readAllBytes), ISO_8859_1);
          }
        });
  }

  private static RocksPages openDatabase(Path directory, Mode mode, RocksOptions options) {
    try {
      var db =
          mode == Mode.INSPECT
              ? RocksDB.openReadOnly(options.database, directory.toString())
              : RocksDB.open(options.database, directory.toString());
      return new RocksPages(directory, mode, options, db);
    } catch (RocksDBException e) {
      options.close();
      var failure = translate(directory, e);
      // Where its file of options finds no room, only the text says so.
      throw failure instanceof UncheckedIOException io && mode != Mode.INSPECT && Io.saysNoSpace(io)
          ? new NoSpaceException(directory + ": " + e.getMessage(), e)
          : failure;
    }
  }

  private static RuntimeException translate(Path directory, RocksDBException e) {
    if (FAILED_READ.matcher(String.valueOf(e.getMessage())).find()) {
      return new UnreadableException(directory + ": " + e.getMessage(), e);
    }
    var status = e.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new CorruptPagesException(directory + ": " + e.getMessage(), e);
    }
    // It resumes by itself once there is room, and flushes what it had kept in memory to new files.
    if (status != null && status.getSubCode() == Status.SubCode.NoSpace) {
      return new NoSpaceException(directory + ": " + e.getMessage(), e);
    }
    return new UncheckedIOException(new IOException(directory + ": " + e.getMessage(), e));
  }

  private static byte[] array(Bytes bytes) {
    return bytes.compact().array();
  }

  private @Nullable Bytes read(@Nullable ReadOptions view, Bytes key) {
    return this.<@Nullable Bytes>call(() -> {
      byte[] value = view == null ? db.get(array(key)) : db.get(view, array(key));
      return value == null ? null : Bytes.wrap(value);
    });
  }

  /** Without the upper bound, a seek would walk every tombstone that follows the range. */
  private void iterate(
      @Nullable Snapshot snapshot, Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor)
      throws RocksDBException {
    try (var bound = new Slice(array(to));
        var view = new ReadOptions().setIterateUpperBound(bound).setSnapshot(snapshot);
        var pages = db.newIterator(view)) {
      pages.seek(array(from));
      while (pages.isValid() && visitor.test(Bytes.wrap(pages.key()), Bytes.wrap(pages.value()))) {
        pages.next();
      }
      pages.status();
    }
  }

  private void run(Action action) {
    call(() -> {
      action.run();
      return this;
    });
  }

  private <T extends @Nullable Object> T call(Call<T> call) {
    lifetime.readLock().lock();
    try {
      if (closed) throw new IllegalStateException("the page database is closed");
      return call.call();
    } catch (RocksDBException e) {
      var failure = translate(directory, e);
      if (failure instanceof CorruptPagesException) leaveMark(CORRUPT_MARK, e);
      if (failure instanceof UnreadableException) leaveMark(UNREADABLE_MARK, e);
      throw failure;
    } finally {
      lifetime.readLock().unlock();
    }
  }

  private void leaveMark(String name, RocksDBException why) {
    if (mode != Mode.INSPECT)
      Io.run(directory, () -> Files.writeString(directory.resolve(name), why + "\n"));
  }

  private final class Frozen implements PageView {
    private final Snapshot snapshot;
    private final ReadOptions view;

    Frozen(Snapshot snapshot) {
      this.snapshot = snapshot;
      this.view = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public @Nullable Bytes get(Bytes key) {
      requireOpen();
      return read(view, key);
    }

    @Override
    public void scan(Bytes from, Bytes to, BiPredicate<Bytes, Bytes> visitor) {
      requireOpen();
      run(() -> iterate(snapshot, from, to, visitor));
    }

    @Override
    public void close() {
      if (!view.isOwningHandle()) return;
      view.close();
      run(() -> db.releaseSnapshot(snapshot));
    }

    private void requireOpen() {
      Invariant.check(view.isOwningHandle(), "frozen pages were read after their close");
    }
  }
}
