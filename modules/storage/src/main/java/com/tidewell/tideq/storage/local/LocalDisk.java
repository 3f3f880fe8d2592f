package com.tidewell.tideq.storage.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Suppliers;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.disk.Disk;
import com.tidewell.tideq.base.disk.DiskFile;
import com.tidewell.tideq.base.disk.Mark;
import com.tidewell.tideq.base.disk.NoSpaceException;
import com.tidewell.tideq.base.disk.PageDatabase;
import com.tidewell.tideq.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory on a real file system, locked against other processes. */
public final class LocalDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDisk.class);
  private static final String DAMAGED = "damaged";

  /** Fits into the lowest usual limit of a process. */
  private static final int DEFAULT_PAGE_FILES = 128;

  private final Path root;
  private final int pageFiles;
  private final StorageSettings settings;
  private final boolean readOnly;
  private final FileStore store;
  private final DirectoryLock lock;
  private final Workers workers;
  private final Supplier<Mark> mark;
  private final Arena memory = Arena.ofShared();
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile boolean direct;
  private volatile @Nullable PageDatabase pages;

  private LocalDisk(
      Path root,
      StorageSettings settings,
      int pageFiles,
      boolean readOnly,
      Supplier<Mark> mark,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.root = root.toAbsolutePath();
    this.settings = settings;
    this.pageFiles = pageFiles;
    this.readOnly = readOnly;
    this.mark = Suppliers.memoize(mark::get);
    this.store = Files.getFileStore(root);
    if (!readOnly && store.getTotalSpace() == 0) {
      throw new IllegalStateException(
          "%s is on a file system that reports no size (%s), so a node could not tell when it is full. Use a disk, or tmpfs."
              .formatted(root, store.type()));
    }
    this.direct = settings.directWrites() && settings.blockBytes() % store.getBlockSize() == 0;
    this.lock = DirectoryLock.take(root);
    this.workers = new Workers(onFailure);
  }

  /**
   * Opens a directory, and creates it if it is missing.
   *
   * @param pageFiles how many files the page database may keep open
   * @param mark asked at most once, and only while the directory is locked
   * @param onFailure told once if a disk worker fails, as on a failed sync; it must stop the node
   * @throws IllegalStateException if a running node has the directory
   */
  public static LocalDisk open(
      Path dataDir,
      StorageSettings settings,
      int pageFiles,
      Supplier<Mark> mark,
      Consumer<Throwable> onFailure) {
    createDirectory(dataDir.toAbsolutePath());
    return Io.get(
        dataDir, () -> new LocalDisk(dataDir, settings, pageFiles, false, mark, onFailure));
  }

  public static LocalDisk open(
      Path dataDir, StorageSettings settings, Consumer<Throwable> onFailure) {
    return open(dataDir, settings, DEFAULT_PAGE_FILES, Mark::blank, onFailure);
  }

  /** For an {@code Inspector}: the page database is opened in a way that changes none of it. */
  public static LocalDisk openToInspect(Path dataDir) {
    return Io.get(
        dataDir,
        () ->
            new LocalDisk(
                dataDir, StorageSettings.of(0), DEFAULT_PAGE_FILES, true, Mark::blank, _ -> {}));
  }

  @Override
  public Loop newWorker(String name) {
    return workers.start(name);
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return memory.allocate(bytes, settings.blockBytes()).asByteBuffer();
  }

  @Override
  public List<String> list(String directory) {
    var path = root.resolve(directory);
    return Io.get(
        path,
        () -> {
          try (var files = Files.list(path)) {
            return files.map(file -> directory + "/" + file.getFileName()).sorted().toList();
          } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
          }
        });
  }

  @Override
  public @Nullable DiskFile openToRead(String name) {
    var path = root.resolve(name);
    return Io.<@Nullable DiskFile>get(
        path,
        () -> {
          try {
            return new LocalFile(path, FileChannel.open(path, READ), 1);
          } catch (NoSuchFileException _) {
            return null;
          }
        });
  }

  @Override
  public @Nullable DiskFile openToReadUncached(String name) {
    if (!direct) return openToRead(name);
    var path = root.resolve(name);
    try {
      return new LocalFile(
          path, FileChannel.open(path, READ, directOption()), settings.blockBytes());
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
      // The ordinary way tells a missing file from a real fault.
      return openToRead(name);
    }
  }

  @Override
  public DiskFile openToWrite(String name, boolean aligned) {
    var path = root.resolve(name);
    createDirectory(Objects.requireNonNull(path.getParent()));
    var channel = Io.take(path, () -> openChannel(path, aligned));
    return new LocalFile(path, channel, aligned && direct ? settings.blockBytes() : 1);
  }

  @Override
  public void rename(String from, String to) {
    createDirectory(Objects.requireNonNull(root.resolve(to).getParent()));
    move(root.resolve(from), root.resolve(to));
  }

  @Override
  public void delete(String name) {
    var path = root.resolve(name);
    Io.run(path, () -> Files.deleteIfExists(path));
  }

  @Override
  public void syncDirectory(String directory) {
    sync(root.resolve(directory));
  }

  @Override
  public void setAside(String name) {
    if (!Io.exists(root.resolve(name))) return;
    createDirectory(root.resolve(DAMAGED));
    int number = 1;
    while (Io.exists(root.resolve(DAMAGED, name + "-" + number))) number++;
    move(root.resolve(name), root.resolve(DAMAGED, name + "-" + number));
    syncDirectory(DAMAGED);
    syncDirectory("");
  }

  @Override
  public List<String> setAsideFiles() {
    var path = root.resolve(DAMAGED);
    try (var files = Files.walk(path)) {
      return files
          .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
          .map(file -> root.relativize(file).toString())
          .sorted()
          .toList();
    } catch (IOException | UncheckedIOException _) {
      // There is none, or an operator is removing it.
      return List.of();
    }
  }

  /** An inode's number alone would not do: a file system hands out a freed one again at once. */
  @Override
  public String fingerprint(String name) {
    var path = root.resolve(name);
    return Io.get(
        path,
        () ->
            Files.getAttribute(path, "unix:ino")
                + (lock.knowsBirthTimes() ? " " + DirectoryLock.birthTime(path) : ""));
  }

  @Override
  public Mark mark() {
    return mark.get();
  }

  @Override
  public boolean hasPages() {
    return !list(PageDatabase.DIRECTORY).isEmpty();
  }

  @Override
  public PageDatabase openPages() {
    var opened =
        readOnly
            ? openPages(RocksPages.Mode.INSPECT)
            : hasPages() ? openStoredPages() : openPages(RocksPages.Mode.CREATE);
    pages = opened;
    return opened;
  }

  @Override
  public void deletePages() {
    list(PageDatabase.DIRECTORY).forEach(this::delete);
    delete(PageDatabase.DIRECTORY);
    syncDirectory("");
  }

  @Override
  public long totalBytes() {
    return Io.get(root, store::getTotalSpace);
  }

  @Override
  public long freeBytes() {
    return Io.get(root, store::getUsableSpace);
  }

  /** If a worker hangs in the kernel, what it uses is left to the end of the process. */
  @Override
  public void close() {
    if (closed.getAndSet(true) || !workers.stop()) return;
    var opened = pages;
    if (opened != null) opened.close();
    memory.close();
    lock.close();
  }

  private PageDatabase openStoredPages() {
    try {
      return openPagesToWrite();
    } catch (NoSpaceException e) {
      LOG.warn("The device is full, so the pages are only read for now: {}", e.getMessage());
      return new RoomlessPages(openPages(RocksPages.Mode.INSPECT), this::openPagesToWrite);
    }
  }

  /** Each attempt that fails leaves a file behind. */
  private PageDatabase openPagesToWrite() {
    if (freeBytes() == 0) throw new NoSpaceException(root + " has no room", null);
    return openPages(RocksPages.Mode.OPEN);
  }

  private PageDatabase openPages(RocksPages.Mode mode) {
    return RocksPages.open(
        root.resolve(PageDatabase.DIRECTORY), mode, settings.pageCacheBytes(), pageFiles);
  }

  private FileChannel openChannel(Path path, boolean aligned) throws IOException {
    if (!aligned || !direct) return FileChannel.open(path, CREATE, WRITE);
    try {
      return FileChannel.open(path, CREATE, WRITE, directOption());
    } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
      var buffered = FileChannel.open(path, CREATE, WRITE);
      LOG.info(
          "No O_DIRECT in {}, so the log is written through the page cache: {}",
          root,
          e.toString());
      direct = false;
      return buffered;
    }
  }

  /** Looked up by name: javac warns of any mention of its class, in a way that cannot be muted. */
  private static OpenOption directOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  private static void move(Path from, Path to) {
    Io.take(from, () -> Files.move(from, to, StandardCopyOption.ATOMIC_MOVE));
  }

  private static void createDirectory(Path directory) {
    var parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) return;
    createDirectory(parent);
    Io.take(directory, () -> Files.createDirectories(directory));
    sync(parent);
  }

  private static void sync(Path directory) {
    Io.run(
        directory,
        () -> {
          try (var channel = FileChannel.open(directory, READ)) {
            channel.force(true);
          }
        });
  }
}
