package com.tidewell.tideq.server.cli;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.backup.Setting;
import com.tidewell.tideq.backup.archive.Archive;
import com.tidewell.tideq.backup.archive.BadObjectException;
import com.tidewell.tideq.backup.archive.Envelope;
import com.tidewell.tideq.backup.archive.Errands;
import com.tidewell.tideq.backup.archive.Shelf;
import com.tidewell.tideq.backup.archive.Trail;
import com.tidewell.tideq.backup.store.Place;
import com.tidewell.tideq.backup.store.Store;
import com.tidewell.tideq.server.BackupRuntime;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.cli.BackupSource.Current;
import java.io.IOException;
import java.math.BigDecimal;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "backup",
    description = "Back up messages while the cluster serves, and restore them.",
    subcommands = {VerifyBackupCommand.class, RestoreSiteCommand.class, RestoreQueueCommand.class})
final class BackupCommand extends Subcommand {
  private static final Duration FIRST_CUT = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration USUAL_EVERY = Duration.ofSeconds(10);
  private static final Duration USUAL_KEEP = Duration.ofHours(24);
  private static final double HOUR_MILLIS = 3_600_000;
  private static final int MOST_HOURS = 24 * 30;

  @Command(
      description = {
        "Begin to store a cut of the whole cluster every 10 s, or change the keys or these options.",
        "An S3 store's keys are taken from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. They must list, read, write and delete under the prefix."
      })
  void start(
      @Option(
              names = "--to",
              required = true,
              paramLabel = "PLACE",
              description = "s3://BUCKET/PREFIX, or a directory that every node has at that path.")
          String to,
      @Mixin StoreOptions options,
      @Option(
              names = "--keep-hours",
              paramLabel = "N",
              description = "Older cuts are deleted (default: as it is set, else 24).")
          @Nullable Double keepHours,
      @Option(
              names = "--every",
              paramLabel = "SECONDS",
              description = "From 1 to 30 (default: as it is set, else 10).")
          @Nullable Integer everySeconds,
      @Mixin Output output)
      throws IOException {
    UserException.require(
        everySeconds == null || (everySeconds >= 1 && everySeconds <= 30),
        "--every must be from 1 to 30");
    UserException.require(
        keepHours == null || (keepHours > 0 && keepHours <= MOST_HOURS),
        "--keep-hours must be above 0, and at most " + MOST_HOURS);
    var place = options.placeAt(to);
    var before = Current.of(tideq());
    long nowMillis = System.currentTimeMillis();
    var site = site();
    var former = settingOf(before);
    var here = former.filter(each -> each.place().isSameStore(place));
    long everyMillis =
        everySeconds != null
            ? everySeconds * 1000L
            : former.map(Setting::everyMillis).orElse(USUAL_EVERY.toMillis());
    long keepMillis =
        keepHours != null
            ? Math.round(keepHours * HOUR_MILLIS)
            : former.map(Setting::keepMillis).orElse(USUAL_KEEP.toMillis());
    try (var store = place.open()) {
      Archive archive;
      try {
        archive = chainIn(store, before.envelope(), site, here.orElse(null));
      } catch (IOException e) {
        throw new UserException("the store cannot be used: " + Errands.explain(e), e);
      }
      String chain = archive.chain();
      var kept = here.filter(setting -> setting.chain().equals(chain));
      long lastMillis = Iterables.getLast(archive.cuts(), -1L);
      var setting =
          new Setting(
              place,
              chain,
              site,
              kept.map(Setting::startedMillis).orElse(nowMillis),
              lastMillis,
              everyMillis,
              keepMillis);
      String row = Base64.getEncoder().encodeToString(setting.close(before.envelope()).toArray());
      replace(before.row(), row);
      var first = awaitCut(archive, lastMillis);
      String problem =
          first.isPresent()
              ? ""
              : tideq().admin("Status", Map.of()).path("backupProblem").asString("");
      if (!problem.isEmpty()) {
        replace(row, before.row());
        throw new UserException(
            "the cluster could not store a cut, so nothing was changed: " + problem);
      }
      if (former.isPresent() && here.isEmpty())
        output.note(
            "Restore from the new place from now on. If %s is down, it may never learn of the move."
                .formatted(former.orElseThrow().place()));
      var answer = JsonMapper.shared().createObjectNode().put("place", place.address());
      first.ifPresent(time -> answer.put("time", BackupSource.timeOf(time)));
      output.print(
          answer,
          _ ->
              "The cluster is backed up to %s every %d s, and cuts are kept for %s hours. %s\nA restore needs founding.yaml, cluster.json and any master-keys. Keep them away from this site."
                  .formatted(
                      place,
                      everyMillis / 1000,
                      BigDecimal.valueOf(keepMillis / HOUR_MILLIS)
                          .stripTrailingZeros()
                          .toPlainString(),
                      first.isPresent()
                          ? "A cut is stored."
                          : "Nothing can be restored until 'tideq backup list' shows the first cut."));
    }
  }

  @Command(
      description =
          "Take no more cuts. Those in the store stay: a later start begins a new folder, and the old one is yours to delete.")
  void stop(@Mixin Output output) {
    replace(Current.rowOf(tideq()), "");
    output.print(JsonMapper.shared().createObjectNode(), _ -> "Messages are not backed up.");
  }

  @Command(description = "List the cuts, oldest first.")
  void list(@Mixin BackupSource source, @Mixin Output output) throws IOException {
    try (var opened = source.open(tideq())) {
      var answer = JsonMapper.shared().createArrayNode();
      var table = new Table("TIME", "CHAIN");
      for (var cut : opened.shelf().cuts()) {
        String time = BackupSource.timeOf(cut.timeMillis());
        answer.addObject().put("time", time).put("chain", cut.archive().chain());
        table.row(time, cut.archive().chain());
      }
      output.print(answer, _ -> table);
    }
  }

  private List<String> site() throws IOException {
    var now = new Whereabouts(UpgradedNodes.of(tideq()).admin("ListNodes", Map.of()));
    return BackupRuntime.siteOf(
        Founding.readBeside(tideq().clusterFile()).locatedIn(now).founders());
  }

  /**
   * A restore takes the newest chain. So only that one goes on, and only the site that holds the
   * backup may begin another.
   */
  private static Archive chainIn(
      Store store, Envelope envelope, List<String> site, @Nullable Setting here)
      throws IOException {
    var shelf = Shelf.ownIn(store, envelope);
    if (!shelf.chains().isEmpty()) {
      var newest = shelf.chains().getLast();
      if (here != null && shelf.mayGoOnIn(here.chain())) {
        newest.begin(site);
        return newest;
      }
      try (var trail = Trail.from(shelf, Place::open)) {
        UserException.require(
            (here != null && !Collections.disjoint(here.site(), site)) || trail.isHeldBy(site),
            "that place has the backup of this cluster at other addresses. A copy needs a place of its own.");
      }
    }
    return shelf.begin(store, envelope, site, new SecureRandom().nextLong());
  }

  private static Optional<Setting> settingOf(Current current) throws IOException {
    if (current.row().isEmpty()) return Optional.empty();
    try {
      return Optional.of(current.setting());
    } catch (BadObjectException _) {
      return Optional.empty();
    }
  }

  private void replace(String seen, String next) {
    var request =
        Maps.filterValues(Map.of("replaces", seen, "setting", next), row -> !row.isEmpty());
    var _ = UpgradedNodes.of(tideq()).admin("SetBackup", request);
  }

  private static OptionalLong awaitCut(Archive archive, long afterMillis) throws IOException {
    for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(FIRST_CUT) < 0; ) {
      long newest = Iterables.getLast(archive.cuts(), afterMillis);
      if (newest > afterMillis) return OptionalLong.of(newest);
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return OptionalLong.empty();
  }
}
