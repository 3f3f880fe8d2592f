package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.backup.Setting;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.archive.Trail;
import com.tidewell.tideq.backup.restore.Cut;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.encryption.MasterKey;
import com.tidewell.tideq.server.MasterKeyFile;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which backup to read: the running cluster's, or one in a given place. */
final class BackupSource {
  /** A store that is open, and the cluster's chains in it. */
  record Opened(Store store, Shelf shelf) implements AutoCloseable {
    static Opened at(Place place, Envelope envelope) throws IOException {
      var store = place.open();
      return new Opened(store, Shelf.in(store, envelope));
    }

    Trail trail() throws IOException {
      if (shelf.chains().isEmpty()) throw new IOException("the store holds no cut of this cluster");
      return Trail.from(shelf, Place::open);
    }

    @Override
    public void close() {
      store.close();
    }
  }

  /**
   * The backup as a running cluster has it.
   *
   * @param row its setting, as the admin API gives and takes it
   */
  record Current(Envelope envelope, String row) {
    static Current of(Tideq tideq) throws IOException {
      var founding = Founding.readBeside(tideq.clusterFile());
      founding.requireOf(tideq);
      return new Current(founding.envelope(), rowOf(tideq));
    }

    static String rowOf(Tideq tideq) {
      return UpgradedNodes.of(tideq).admin("GetBackup", Map.of()).path("setting").asString();
    }

    Setting setting() throws IOException {
      UserException.require(
          !row.isEmpty(),
          "no backup is set. See 'tideq backup start', or give --from and --founding.");
      return Setting.open(envelope, Bytes.wrap(Base64.getDecoder().decode(row)));
    }
  }

  @Option(
      names = "--from",
      paramLabel = "PLACE",
      description = "s3://BUCKET/PREFIX or a directory, in place of the running cluster's backup.")
  private @Nullable String from;

  @Option(
      names = "--founding",
      paramLabel = "FILE",
      description = "The cluster's founding.yaml. With it no node needs to run.")
  private @Nullable Path founding;

  @Mixin private StoreOptions store = new StoreOptions();

  Opened open(Tideq tideq) throws IOException {
    if (founding != null) {
      if (from == null) throw new UserException("--founding needs --from");
      return Opened.at(store.placeAt(from), YamlFiles.read(founding, Founding.class).envelope());
    }
    var current = Current.of(tideq);
    return Opened.at(
        from == null ? current.setting().place() : store.placeAt(from), current.envelope);
  }

  /** For the {@code master-keys} that a restore with these options would take. */
  List<String> lackingMasterKeys(Cut cut, Tideq tideq) throws IOException {
    return lackingMasterKeys(cut, founding != null ? founding : tideq.clusterFile());
  }

  /** If there is no such file beside that one, the nodes get their keys in another way. */
  static List<String> lackingMasterKeys(Cut cut, Path beside) throws IOException {
    var file = beside.resolveSibling(MasterKeyFile.NAME);
    if (!Files.exists(file)) return List.of();
    var held = new MasterKeyFile(file).ids();
    return cut.catalog().tables().masterKeys.sorted().values().stream()
        .map(MasterKey::show)
        .filter(id -> !held.contains(id))
        .map(id -> "%s lacks the key %s, which the cut uses".formatted(file, id))
        .toList();
  }

  /** What {@code --at} names, or the end of time. */
  static long millisOf(@Nullable String time) {
    if (time == null) return Long.MAX_VALUE;
    try {
      return OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new UserException("a time must be like 2027-01-31T09:30:00Z, not '" + time + "'");
    }
  }

  /** Of one length, so that they sort as text. */
  static String timeOf(long millis) {
    return new DateTimeFormatterBuilder()
        .appendInstant(3)
        .toFormatter(Locale.ROOT)
        .format(Instant.ofEpochMilli(millis));
  }
}
