package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.server.UserException;
import com.tidewell.tideq.server.transfer.RemoteQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "search",
    description = "Find a queue's messages by text or attribute, without receiving them.",
    footer = {
      "%nA topic's notification also matches as it was published. Give a binary attribute in Base64. If some bodies cannot be read, it says how many and exits with 1."
    })
final class SearchCommand extends Subcommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "QUEUE")
  private String queue = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TEXT",
      description = "A part of the body, the group or an attribute's value. Case counts.")
  private String text = "";

  @Option(
      names = "--attribute",
      paramLabel = "NAME=VALUE",
      description = "Only messages with exactly this attribute. It can be repeated.")
  private Map<String, String> attributes = new LinkedHashMap<>();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop at this many (${DEFAULT-VALUE}).")
  private int limit = 20;

  @Mixin private Output output = new Output();

  private final List<JsonNode> found = new ArrayList<>();
  private long searched;
  private long unreadable;

  @Override
  public Integer call() {
    UserException.require(!text.isEmpty() || !attributes.isEmpty(), "give a TEXT or --attribute.");
    UserException.require(limit > 0, "--limit must be at least 1");
    try (var session = new TenantSession(tideq())) {
      var onQueue = session.on(queue);
      boolean isComplete = search(session, new HashMap<>(onQueue));
      var answer = PeekCommand.withContents(session, onQueue, found);
      answer.put("SearchedCount", searched).put("UnreadableCount", unreadable);
      output.note(
          "Searched %s, found %d.".formatted(Terminal.counted(searched, "message"), found.size())
              + (isComplete ? "" : " There may be more. Raise --limit to see them."));
      output.print(answer, _ -> found.isEmpty() ? "No match." : PeekCommand.table(answer));
      if (unreadable == 0) return 0;
      output.note(
          "%s could not be read, and may match. A body is lost, or a master key is missing: see 'tideq status'."
              .formatted(Terminal.counted(unreadable, "message")));
      return 1;
    }
  }

  /** Returns whether it has reached the queue's end. */
  private boolean search(TenantSession session, Map<String, @Nullable Object> request) {
    request.put("Text", text);
    request.put("Attributes", attributes);
    long total = RemoteQueue.Counts.of(session.attributes(queue)).total();
    while (found.size() < limit) {
      request.put("MaxResults", Math.min(limit - found.size(), 1000));
      var page = session.insist("SearchMessages", request);
      page.path("Messages").forEach(found::add);
      searched += page.path("SearchedCount").asLong();
      unreadable += page.path("UnreadableCount").asLong();
      if (!page.has("NextToken")) return true;
      request.put("NextToken", page.path("NextToken").asString());
      output.progress("Searched %d of about %d, found %d".formatted(searched, total, found.size()));
    }
    return false;
  }
}
