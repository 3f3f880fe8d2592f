package com.tidewell.tideq.storage.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteOptions;
import org.rocksdb.util.Environment;

/** How RocksDB is set up, and the native objects that must live as long as the database. */
final class RocksOptions implements AutoCloseable {
  private static final String LIBRARY_FOLDER = "tideq-rocksdb";
  private static final Duration LEFTOVER_AGE = Duration.ofMinutes(10);

  private static final long MIB = 1 << 20;
  private static final int NEVER_FILES = 1 << 20;

  /**
   * A file with so many deletions in a row is compacted at once. It is small, so it would otherwise
   * lie for long above the rows that it deletes: journal/expired-keys-kept-their-room.md.
   */
  private static final int DELETIONS_IN_A_ROW = 32_768;

  private static boolean loaded;

  private final Cache cache;
  private final Filter filter = new BloomFilter(10);
  private final TablePropertiesCollectorFactory deletions =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
          DELETIONS_IN_A_ROW, DELETIONS_IN_A_ROW, /* deletion_ratio= */ 0);
  final Options database;

  /** The node's log is the write-ahead log. */
  final WriteOptions write = new WriteOptions().setDisableWAL(true);

  final FlushOptions flush = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true);

  RocksOptions(long memoryBytes, int openFiles, boolean create) {
    // One is filled while another is flushed.
    long writeBufferBytes = Math.clamp(memoryBytes / 4, 4 * MIB, 64 * MIB);
    cache = new LRUCache(Math.max(memoryBytes - 2 * writeBufferBytes, memoryBytes / 4));
    var tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache)
            .setFilterPolicy(filter)
            .setCacheIndexAndFilterBlocks(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    database =
        new Options()
            .setCreateIfMissing(create)
            .setTableFormatConfig(tables)
            .setAtomicFlush(true)
            .setWriteBufferSize(writeBufferBytes)
            // Every checkpoint makes a small file that spans all keys. To merge many at a time
            // into a small level keeps the rewriting down.
            .setLevel0FileNumCompactionTrigger(8)
            // A checkpoint that waits for compaction slows no sender. It only leaves their pages on
            // the heap, so what compaction owes is better kept on the disk.
            .setLevel0SlowdownWritesTrigger(NEVER_FILES)
            .setLevel0StopWritesTrigger(NEVER_FILES)
            .setSoftPendingCompactionBytesLimit(0)
            .setHardPendingCompactionBytesLimit(0)
            .setMaxBytesForLevelBase(64 * MIB)
            .setTargetFileSizeBase(16 * MIB)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxOpenFiles(openFiles)
            .setMaxFileOpeningThreads(2)
            .setMaxManifestFileSize(4 * MIB)
            // Preallocation would cost a nearly empty node tens of megabytes.
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(MIB)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setAvoidFlushDuringShutdown(true);
    database.setTablePropertiesCollectorFactory(List.of(deletions));
  }

  @Override
  public void close() {
    flush.close();
    write.close();
    database.close();
    deletions.close();
    filter.close();
    cache.close();
  }

  /** Removes what starts have left that were killed while they unpacked the library. */
  static void removeLeftovers(Path own) {
    try (var folders = Files.newDirectoryStream(own.resolveSibling(""), LIBRARY_FOLDER + "*")) {
      // The file system's clock dated them, and this process's need not agree with it.
      var cutOff = Files.getLastModifiedTime(own).toInstant().minus(LEFTOVER_AGE);
      for (var folder : folders) {
        if (Files.getOwner(folder, NOFOLLOW_LINKS).equals(Files.getOwner(own))
            && Files.getLastModifiedTime(folder, NOFOLLOW_LINKS).toInstant().isBefore(cutOff)) {
          MoreFiles.deleteRecursively(folder);
        }
      }
    } catch (IOException _) {
      // Another start is removing them too.
    }
  }

  /** Call it before any other use of RocksDB. */
  static synchronized void loadLibrary() {
    if (loaded) return;
    try {
      System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
    } catch (UnsatisfiedLinkError _) {
      unpackLibrary();
    }
    RocksDB.loadLibrary();
    loaded = true;
  }

  /** Left to itself, RocksDB leaves a copy of its library in the temporary folder at every kill. */
  private static void unpackLibrary() {
    try {
      var folder = Files.createTempDirectory(LIBRARY_FOLDER);
      removeLeftovers(folder);
      try {
        NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException | UnsatisfiedLinkError e) {
      throw new IllegalStateException(
          "cannot load RocksDB's native library from %s (%s). If that is read-only or mounted noexec, name another directory with TIDEQ_JAVA_OPTS=-Djava.io.tmpdir=DIR."
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }
}
