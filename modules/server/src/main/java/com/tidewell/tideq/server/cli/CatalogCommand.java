package com.tidewell.tideq.server.cli;

import com.google.common.io.BaseEncoding;
import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.server.PrivateFiles;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "catalog",
    description = "Back up and restore tenants, keys and queues, without messages.")
final class CatalogCommand extends Subcommand {
  private static final String KIND = "tideq catalog backup";

  /** 0.3.0 would revive every grant. It knows only "page", so it refuses each call unread. */
  private static final String PAGE = "pageToScreen";

  private static final int PAGES_A_NOTE = 50;
  private static final int WHOLE_PAGE_CHARACTERS = 7_000_000;
  private static final int PIECE_BYTES = 1 << 20;

  /** Longer than a node takes over a page when no majority answers. */
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(30);

  /** The contents of a backup. Its pages are sealed under the cluster's secret. */
  record Backup(
      String kind, String taken, long tenants, long queues, boolean stale, List<String> pages) {}

  @Command(description = "Write every tenant, key and queue's settings to a new, encrypted file.")
  void backup(@Parameters(paramLabel = "FILE") Path file, @Mixin Output output) throws IOException {
    var backup = save(tideq(), file, output);
    if (backup.stale)
      output.note(
          "The catalog has no majority. This is one node's copy, which may lack recent changes.");
    output.print(
        JsonMapper.shared()
            .valueToTree(
                Map.of("tenants", backup.tenants, "queues", backup.queues, "stale", backup.stale)),
        _ ->
            "Saved %s in %s. To restore it to another cluster, keep founding.yaml too."
                .formatted(RestoreReport.counted(backup.tenants, backup.queues), file));
  }

  static Backup save(Tideq tideq, Path file, Output output) throws IOException {
    UserException.require(!Files.exists(file), file + " exists. Choose another name.");
    var answers = new ArrayList<JsonNode>();
    try (var client = connect(tideq)) {
      answers.add(tideq.admin(client, "BackUpCatalog", Map.of()));
      while (answers.getLast().has("next")) {
        String next = answers.getLast().path("next").asString();
        answers.add(tideq.admin(client, "BackUpCatalog", Map.of("after", next)));
        if (answers.size() % PAGES_A_NOTE == 0) output.note("Read " + answers.size() + " pages.");
      }
    }
    var backup =
        new Backup(
            KIND,
            Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
            answers.stream().mapToLong(answer -> answer.path("tenants").asLong()).sum(),
            answers.stream().mapToLong(answer -> answer.path("queues").asLong()).sum(),
            answers.getFirst().path("stale").asBoolean(),
            answers.stream().map(answer -> answer.path("page").asString()).toList());
    PrivateFiles.create(file, JsonMapper.shared().writeValueAsString(backup));
    return backup;
  }

  @Command(
      description =
          "Create the backup's tenants and queues that are missing. Exit with 1 if some could not be.",
      footer = {
        "%n--keep-grants leaves out an account that the backup lacks, or that another tenant has taken. It also works in a repeat, on queues and topics that nobody has changed since their restore.",
        "%nWith --founding, grants to partners that are still suspended here are kept, and so are wildcards that match no active tenant. Resume the owners first, and have them repeat their withdrawals.",
        "%nThe backup's master keys are put in use again, unless an alias has had one chosen since. Nodes that lack one refuse sends. Another cluster's key is left out unless every node has it."
      })
  int restore(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant.")
          @Nullable String tenant,
      @Option(
              names = "--founding",
              paramLabel = "FILE",
              description = "The founding.yaml of the backup's cluster, if that is not this one.")
          @Nullable Path founding,
      @Option(
              names = "--keep-grants",
              description =
                  "Share queues and topics with other tenants as the backup does, even if that was withdrawn since.")
          boolean keepGrants,
      @Option(names = "--dry-run", description = "Only say what would be done.") boolean dryRun,
      @Mixin Confirmation confirmation,
      @Mixin Output output)
      throws IOException {
    var backup = read(file);
    var request = new HashMap<String, Object>();
    if (tenant != null) request.put("tenant", tenant);
    if (founding != null) request.put("vaultKey", vaultKey(founding));

    if (keepGrants || founding != null) request.put("keepGrantsOf", holders(backup, request));
    if (!keepGrants) request.put("barActive", 1);
    // The rehearsal also proves every page sound before anything is changed.
    var plan = run(backup, request, true, output);
    UserException.require(
        tenant == null || !plan.isEmpty(), "the backup has no tenant " + tenant + ".");
    if (!dryRun && plan.restoresAnything())
      confirmation.require(
          (keepGrants ? "creates or shares again " : "creates ")
              + plan.restored()
              + (keepGrants
                  ? ""
                  : ", shared with no %s tenant (see --keep-grants)"
                      .formatted(founding == null ? "other" : "active")),
          "restore");
    var report = dryRun ? plan : run(backup, request, false, output);
    output.print(report.toJson(), _ -> report);
    return report.isComplete() ? 0 : 1;
  }

  /** Whose each account was. The tenants' pages come first. */
  private String holders(Backup backup, Map<String, Object> options) {
    var holders = new LinkedHashSet<String>();
    try (var client = connect(tideq())) {
      for (String page : backup.pages) {
        var request = new HashMap<>(options);
        request.putAll(Map.of("rehearse", 1, PAGE, page));
        call(client, "RestoreCatalog", request)
            .path("holders")
            .forEach(holder -> holders.add(holder.asString()));
        if (holders.size() >= backup.tenants) break;
      }
    }
    return String.join(",", holders);
  }

  private RestoreReport run(
      Backup backup, Map<String, Object> options, boolean rehearsal, Output output) {
    var answers = new ArrayList<JsonNode>();
    int pages = backup.pages.size();
    // A topic that came back before a later page's queue would take publishes for nobody.
    int[] nextStages = new int[pages];
    try (var client = connect(tideq())) {
      for (int stage = 0; stage <= BackupPage.LAST_STAGE; stage++) {
        for (int page = 0; page < pages; page++) {
          if (nextStages[page] != stage) continue;
          var request = new HashMap<>(options);
          request.put("rehearse", rehearsal ? 1 : 0);
          if (!rehearsal) request.put("stage", stage);
          answers.add(restoreWhatFits(client, request, backup.pages.get(page)));
          nextStages[page] = answers.getLast().path("nextStage").asInt(0);
          if ((page + 1) % PAGES_A_NOTE == 0)
            output.note(
                "%s %d of %d pages."
                    .formatted(rehearsal ? "Checked" : "Restored", page + 1, pages));
        }
      }
    }
    UserException.require(
        isWhole(backup, answers.subList(0, pages)),
        "the backup is damaged, since pages are missing or out of order.");
    return RestoreReport.of(backup.taken, rehearsal, answers);
  }

  private JsonNode restoreWhatFits(
      BlockingClient client, Map<String, Object> request, String page) {
    try {
      return restorePage(client, new HashMap<>(request), page);
    } catch (CallFailedException e) {
      if (!(request.get("vaultKey") instanceof String key)
          || !String.valueOf(e.getMessage()).contains("too large for this node")) throw e;
      var trimmed = TrimmedPage.of(page, key);
      var answer = restoreWhatFits(client, request, trimmed.rest());
      return trimmed.complete(answer, request.get("tenant"), request.get("stage"));
    }
  }

  /** A topic from 0.3.0 can make a page too long for one request. */
  private JsonNode restorePage(BlockingClient client, Map<String, Object> request, String page) {
    if (page.length() <= WHOLE_PAGE_CHARACTERS) {
      request.put(PAGE, page);
      return call(client, "RestoreCatalog", request);
    }
    var base64 = BaseEncoding.base64();
    UserException.require(base64.canDecode(page), "the backup is damaged.");
    byte[] sealed = base64.decode(page);
    request.put("upload", UUID.randomUUID().toString());
    request.put("pageBytes", sealed.length);
    for (int offset = 0; ; offset += PIECE_BYTES) {
      int length = Math.min(PIECE_BYTES, sealed.length - offset);
      request.put("offset", offset);
      request.put("piece", base64.encode(sealed, offset, length));
      var answer = call(client, "RestoreCatalog", request);
      if (offset + length == sealed.length) return answer;
    }
  }

  /** The pages of older builds name no neighbours, so only their entries can be counted. */
  private static boolean isWhole(Backup backup, List<JsonNode> answers) {
    String end = "";
    long entries = 0;
    for (var answer : answers) {
      if (!answer.path("after").asString("").equals(end)) return false;
      end = answer.path("next").asString("");
      entries += answer.path("entries").asLong();
    }
    return !answers.isEmpty() && end.isEmpty() && entries == backup.tenants + backup.queues;
  }

  private static Backup read(Path file) throws IOException {
    UserException.require(
        !Files.isDirectory(file), file + " is a directory. Name a backup's file.");
    try {
      var backup = JsonMapper.shared().readValue(Files.readAllBytes(file), Backup.class);
      if (backup != null && KIND.equals(backup.kind) && backup.pages != null) return backup;
    } catch (JacksonException _) {
      // Its message would quote the file, which may be one with secrets in it.
    }
    throw new UserException(file + " is not a whole file from 'tideq catalog backup'.");
  }

  /** It opens that cluster's backups, and gives no way into the cluster itself. */
  private static String vaultKey(Path founding) throws IOException {
    byte[] secret = Base64.getDecoder().decode(YamlFiles.read(founding, Founding.class).secret());
    return Base64.getEncoder().encodeToString(Vault.keyFrom(Bytes.wrap(secret)).toArray());
  }

  private static BlockingClient connect(Tideq tideq) {
    var cluster = tideq.cluster();
    return new BlockingClient(cluster.endpoints(), cluster.trust(), PAGE_TIMEOUT);
  }

  private JsonNode call(BlockingClient client, String action, Object request) {
    try {
      return tideq().admin(client, action, request);
    } catch (CallFailedException e) {
      UserException.require(
          !String.valueOf(e.getMessage()).contains("must contain the parameter page."),
          "the node that answered runs an earlier release, which would bring back withdrawn grants. Upgrade every node, and restore again.");
      throw e;
    }
  }
}
