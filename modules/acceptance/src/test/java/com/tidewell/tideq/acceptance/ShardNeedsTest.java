package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.ActionScene.QUEUE;
import static com.tidewell.tideq.acceptance.ActionScene.SECOND_PART;
import static com.tidewell.tideq.acceptance.SimulatedService.ADMIN;
import static com.tidewell.tideq.acceptance.SimulatedService.IAM;
import static com.tidewell.tideq.acceptance.SimulatedService.MONITORING;
import static com.tidewell.tideq.acceptance.SimulatedService.SNS;
import static com.tidewell.tideq.acceptance.SimulatedService.SQS;
import static com.tidewell.tideq.acceptance.SimulatedService.STS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tidewell.tideq.acceptance.SimulatedService.Answer;
import com.tidewell.tideq.gateway.actions.Actions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stops each shard and the catalog in turn, and holds every action to what the manual says it
 * needs.
 */
class ShardNeedsTest {
  private static final Map<String, String> SERVICES =
      Map.of(
          "## Queues",
          SQS,
          "## Topics",
          SNS,
          "## Metrics",
          MONITORING,
          "## Identity",
          STS,
          "## A tenant's keys",
          IAM,
          "## Operators",
          ADMIN);

  /** Three sound nodes give these nothing to work on, so only the way to their refusal is tried. */
  private static final List<String> REFUSED =
      List.of(
          "AssumeRoleWithWebIdentity",
          "DrainNode",
          "RemoveNode",
          "UseMasterKey",
          "RestoreCatalog",
          "RestoreOrphan",
          "DeleteOrphan",
          "PreviewLoss",
          "AcceptLoss");

  record Declared(String service, String name, List<String> needs, String ofWideQueue) {
    String action() {
      return service + name;
    }
  }

  static List<Declared> declared() throws IOException {
    var all = new ArrayList<Declared>();
    var commas = Splitter.on(", ");
    String service = "";
    for (String line :
        Files.readAllLines(DevCluster.ROOT.resolve("docs/reference/availability.md"))) {
      service = SERVICES.getOrDefault(line, service);
      if (!line.startsWith("| `")) continue;
      var cells = Splitter.on('|').trimResults().splitToList(line.replace("`", ""));
      var needs =
          commas.splitToStream(cells.get(2)).flatMap(need -> inScene(need).stream()).toList();
      for (String name : commas.split(cells.get(1)))
        all.add(new Declared(service, name, needs, cells.get(3)));
    }
    return all;
  }

  private static List<String> inScene(String need) {
    return switch (need) {
      case "nothing", "" -> List.of();
      case "all the tenant's shards" -> List.of(QUEUE, "destination", "dead-letter queue", "topic");
      case "the first part", "the first part, and then each in turn" -> List.of(QUEUE);
      case "the named shard" -> List.of("topic");
      case "the message's part" -> List.of(SECOND_PART);
      case "every part", "every part, to answer empty" -> List.of(QUEUE, SECOND_PART);
      default -> List.of(need);
    };
  }

  @Test
  void theManualListsEveryActionOnce() throws Exception {
    assertThat(declared())
        .map(Declared::action)
        .containsExactlyInAnyOrderElementsOf(actionsOfTheGateway());
  }

  @ParameterizedTest
  @MethodSource("declared")
  void anActionNeedsJustWhatTheManualSays(Declared declared) {
    var sound = ActionScene.of(1);
    var usual = sound.call(declared.action(), sound.prepare(declared.action()));
    assertThat(usual.status())
        .as(usual.body())
        .isEqualTo(REFUSED.contains(declared.name) ? 400 : 200);

    assertThat(needed(declared, 1, sound.shards.keySet(), usual))
        .as(declared.action())
        .containsExactlyInAnyOrderElementsOf(declared.needs);
    assertThat(needed(declared, 2, List.of(QUEUE, SECOND_PART), usual))
        .as("%s, of a wide queue", declared.action())
        .isEqualTo(inScene(declared.ofWideQueue));
  }

  private static List<String> needed(
      Declared declared, int width, Collection<String> shards, Answer usual) {
    var needed = new ArrayList<String>();
    for (String shard : shards) {
      var scene = ActionScene.of(width);
      var params = scene.prepare(declared.action());
      scene.service.stop(scene.shards.get(shard));
      var answer = scene.call(declared.action(), params);
      assertThat(answer.status())
          .as("%s without the %s: %s", declared.action(), shard, answer)
          .isIn(usual.status(), 503);
      if (answer.status() == 503) needed.add(shard);
    }
    return needed;
  }

  private static List<String> actionsOfTheGateway() {
    return Actions.targets().stream()
        .map(target ->
            target
                .replace("GraniteServiceVersion20100801.", MONITORING)
                .replace("AWSSecurityTokenService.", STS)
                .replace("AWSIdentityManagementV20100508.", IAM))
        .toList();
  }
}
