package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.api.Backups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What a restore did or would do, and what no restore can. */
record RestoreReport(
    String taken, boolean rehearsal, List<JsonNode> outcomes, int masterKeys, List<String> notes) {
  private static final int MOST_ROWS = 50;

  private static final List<String> LIMITS =
      List.of(
          "Messages are not in a backup. A restored queue is empty, and has no dedup IDs, receipts or move tasks.",
          "Tenants, keys and queues made after the backup are not in it, and nor are admin keys or nodes.",
          "A restored tenant has the keys of that time, also those revoked since. Queues deleted since come back.");

  static RestoreReport of(String taken, boolean rehearsal, List<JsonNode> answers) {
    return new RestoreReport(
        taken,
        rehearsal,
        answers.stream().flatMap(answer -> answer.path("outcomes").valueStream()).toList(),
        answers.stream().mapToInt(answer -> answer.path("masterKeys").asInt(0)).sum(),
        answers.stream()
            .flatMap(answer -> answer.path("remarks").valueStream())
            .map(JsonNode::asString)
            .toList());
  }

  boolean isEmpty() {
    return outcomes.isEmpty();
  }

  boolean isComplete() {
    return with(Backups.Result.NOT_RESTORED).isEmpty();
  }

  boolean restoresAnything() {
    return masterKeys > 0 || !with(Backups.Result.RESTORED).isEmpty();
  }

  static String counted(long tenants, long queues) {
    return Terminal.counted(tenants, "tenant") + " and " + Terminal.counted(queues, "queue");
  }

  String restored() {
    return counted(Backups.Result.RESTORED)
        + (masterKeys == 0
            ? ""
            : ", with " + Terminal.counted(masterKeys, "master key") + " in use");
  }

  JsonNode toJson() {
    var json = JsonMapper.shared().createObjectNode().put("taken", taken).put("dryRun", rehearsal);
    json.putArray("outcomes").addAll(outcomes);
    notes.forEach(json.putArray("remarks")::add);
    LIMITS.forEach(json.putArray("limits")::add);
    return json;
  }

  @Override
  public String toString() {
    var lines = new ArrayList<String>();
    lines.add(
        new Table("The backup of " + taken, "")
            .row(rehearsal ? "Would be restored" : "Restored", restored())
            .row("Present, and left alone", counted(Backups.Result.PRESENT))
            .row(
                rehearsal ? "Cannot be restored" : "Not restored",
                counted(Backups.Result.NOT_RESTORED))
            .toString());

    var remarks =
        outcomes.stream()
            .filter(outcome -> !outcome.path("remark").asString().isEmpty())
            .sorted(Comparator.comparing(outcome -> !has(outcome, Backups.Result.NOT_RESTORED)))
            .toList();
    var shown =
        Stream.concat(
                remarks.stream().filter(outcome -> !isSaidOnce(outcome)).limit(MOST_ROWS),
                remarks.stream().filter(RestoreReport::isSaidOnce))
            .toList();
    var table = new Table("Tenant", "Queue", "Result", "Remark");
    for (var outcome : shown)
      table.row(
          Arrays.stream(new String[] {"tenant", "queue", "result", "remark"})
              .map(field -> outcome.path(field).asString())
              .toArray());
    if (!remarks.isEmpty()) lines.add("\n" + table);
    if (remarks.size() > shown.size())
      lines.add("--json lists " + (remarks.size() - shown.size()) + " more.");
    lines.add("");
    lines.addAll(notes);
    lines.addAll(LIMITS);
    return String.join("\n", lines);
  }

  /** What became of a queue's grants is never cut, since no repeat would say it again. */
  private static boolean isSaidOnce(JsonNode outcome) {
    return has(outcome, Backups.Result.RESTORED) && !outcome.path("queue").asString().isEmpty();
  }

  private String counted(Backups.Result result) {
    var all = with(result);
    long tenants =
        all.stream().filter(outcome -> outcome.path("queue").asString().isEmpty()).count();
    return counted(tenants, all.size() - tenants);
  }

  private List<JsonNode> with(Backups.Result result) {
    return outcomes.stream().filter(outcome -> has(outcome, result)).toList();
  }

  private static boolean has(JsonNode outcome, Backups.Result result) {
    return outcome.path("result").asString().equals(result.name());
  }
}
