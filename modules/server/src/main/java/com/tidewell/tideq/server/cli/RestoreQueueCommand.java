package com.tidewell.tideq.server.cli;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.DirectImport;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads a queue from the backup through a node, and sends its messages to a new queue. */
@Command(
    name = "restore-queue",
    description =
        "Copy the messages that a queue had at some time into a new queue, under new IDs.",
    footer = {
      "%nThe backup must be on, and knows of no purge from while it was off. Of over 512 purges and deletions on one shard between two cuts, the rest need --at.",
      "%nThe new queue has the old one's timeout, retention and master key. Each node serves two restores at a time, and one for each tenant."
    })
final class RestoreQueueCommand implements Callable<Integer> {
  private static final int WORKERS = 32;
  private static final Duration POLL = Duration.ofMillis(500);

  /** For the cut that shows a purge, a search of the store, or a turn behind other tenants. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  @ParentCommand private @Nullable BackupCommand parent;

  @Parameters(
      paramLabel = "[TENANT/]NAME",
      description = "With its tenant it takes the admin key, and without it the tenant's own.")
  private String source = "";

  @Option(
      names = "--into",
      required = true,
      paramLabel = "NAME",
      description = "A queue of that tenant, which must not exist yet.")
  private String into = "";

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "As the newest cut up to that time has it.")
  private @Nullable String at;

  @Option(
      names = "--before-purge",
      description = "Exactly as it was before its last purge or deletion that took a message.")
  private boolean isBeforePurge;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "With --before-purge: pass over those after that time.")
  private @Nullable String until;

  @Mixin private Output output = new Output();

  private final Map<String, @Nullable Object> request = new HashMap<>();
  private long copied;
  private long bodiless;

  @Override
  public Integer call() throws IOException {
    var tideq = Objects.requireNonNull(parent).tideq();
    var names = Splitter.on('/').splitToList(source);
    UserException.require(
        names.size() <= 2, "name the queue as NAME or TENANT/NAME, not '" + source + "'");
    UserException.require(
        into.matches("[\\w-]+(\\.fifo)?"), "'" + into + "' is not a queue's name");
    UserException.require(
        source.endsWith(".fifo") == into.endsWith(".fifo"),
        "--into must end in .fifo just if the queue's name does");
    UserException.require(isBeforePurge == (at == null), "give either --at TIME or --before-purge");
    UserException.require(isBeforePurge || until == null, "--until needs --before-purge");
    String time = isBeforePurge ? until : at;
    request.put("QueueUrl", names.getLast());
    request.put("From", isBeforePurge ? "Purge" : "Cut");
    request.put("Time", time == null ? null : BackupSource.timeOf(BackupSource.millisOf(time)));
    if (names.size() == 1) return restore(new TenantSession(tideq));
    var rights = List.of("manage", "send", "receive");
    String prefix = Strings.commonPrefix(names.getLast(), into);
    var asked =
        Maps.filterValues(
            Map.of("tenant", names.getFirst(), "rights", rights, "prefix", prefix),
            value -> !value.equals(""));
    var key = tideq.admin("CreateKey", asked);
    var own = new Credentials(key.path("accessKey").asString(), key.path("secretKey").asString());
    try {
      return restore(new TenantSession(tideq, own));
    } finally {
      revoke(tideq, own.accessKey());
    }
  }

  private int restore(TenantSession opened) throws IOException {
    try (var session = opened) {
      requireAbsent(session);
      var page = session.insist("ReadQueueBackup", request);
      if (isBeforePurge) output.note("Waiting for the next cut, which shows the latest purges.");
      page = next(session, page);
      String time = BackupSource.timeOf(BackupSource.millisOf(page.path("Time").asString()));
      create(session, page.path("Attributes"));
      output.note("If this fails, delete the queue %s, and run it again.".formatted(into));
      copy(session, page);
      var answer = JsonMapper.shared().createObjectNode().put("time", time).put("restored", copied);
      output.print(
          answer.put("lost", bodiless),
          _ ->
              "Restored %s into %s, as of %s%s."
                  .formatted(
                      Terminal.counted(copied, "message"),
                      into,
                      isBeforePurge ? "just before " : "",
                      time));
      if (bodiless > 0)
        output.note(
            bodiless
                + " more could not be read: the backup lacks their bodies, or a node their master key.");
      return bodiless == 0 ? 0 : 1;
    }
  }

  /** The next page that is ready. */
  private JsonNode next(TenantSession session, JsonNode last) {
    request.put("NextToken", last.path("NextToken").asString());
    for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(PATIENCE) < 0; ) {
      var page = session.insist("ReadQueueBackup", request);
      if (page.has("Time")) return page;
      request.put("NextToken", page.path("NextToken").asString());
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    throw new UserException(
        "the backup has taken no cut, or was busy, for %d minutes. 'tideq status' says why."
            .formatted(PATIENCE.toMinutes()));
  }

  /** Its secret ends with this process, so a node that is down need not spoil the restore. */
  private void revoke(Tideq tideq, String key) {
    try {
      var _ = tideq.admin("RevokeKey", Map.of("accessKey", key));
    } catch (CallFailedException e) {
      output.note("Run 'tideq key revoke %s' later. %s".formatted(key, e.getMessage()));
    }
  }

  private void requireAbsent(TenantSession session) {
    var same = session.insist("ListQueues", Map.of("QueueNamePrefix", into)).path("QueueUrls");
    UserException.require(
        same.valueStream().noneMatch(url -> url.asString().endsWith("/" + into)),
        "the queue " + into + " exists. Name a new one.");
  }

  /** It has no dead-letter queue, delay or policy. */
  private void create(TenantSession session, JsonNode saved) {
    var attributes = new HashMap<String, String>();
    saved.forEachEntry((name, value) -> attributes.put(name, value.asString()));
    if (into.endsWith(".fifo")) attributes.put("FifoQueue", "true");
    session.insist("CreateQueue", Map.of("QueueName", into, "Attributes", attributes));
  }

  private void copy(TenantSession session, JsonNode first) throws IOException {
    try (var remote = session.remote(into, TransferCommand.CALL_TIMEOUT)) {
      var target = new DirectImport(remote, WORKERS);
      for (var page = first; page.has("NextToken"); ) {
        page = next(session, page);
        for (var message : page.path("Messages")) target.add(asReceived("m" + ++copied, message));
        bodiless += page.path("LostCount").asLong();
        output.progress("Read " + Terminal.counted(copied, "message"));
      }
      target.flush();
    }
  }

  private static ObjectNode asReceived(String id, JsonNode saved) {
    var received =
        JsonMapper.shared().createObjectNode().put("MessageId", id).set("Body", saved.path("Body"));
    received.set(
        "Attributes", saved.deepCopy().asObject().retain("MessageGroupId", "AWSTraceHeader"));
    for (var each : saved.path("MessageAttributes")) {
      String name = each.asObject().remove("Name").asString();
      received.withObjectProperty("MessageAttributes").set(name, each);
    }
    return received;
  }
}
