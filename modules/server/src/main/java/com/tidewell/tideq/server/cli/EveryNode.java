package com.tidewell.tideq.server.cli;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.server.UserException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** For a command that ends the use of a key. It fails unless every node has confirmed that. */
final class EveryNode {
  @Option(
      names = "--gone",
      split = ",",
      paramLabel = "ID",
      description = "Nodes that you know to be stopped, and so need not confirm it.")
  private List<Integer> gone = new ArrayList<>();

  /** For a change that ends no key. A silent node does not fail it, as most such are stopped. */
  static void noteSilent(Collection<Integer> silent, Output output) {
    if (!silent.isEmpty())
      output.note(
          "Nodes %s have not confirmed it. They go by it as soon as they reach another node."
              .formatted(silent));
  }

  static List<Integer> silentIn(JsonNode answer) {
    return answer.path("silentNodes").valueStream().map(JsonNode::asInt).toList();
  }

  /** The answer is printed even so, as the change is made, and may show a secret only once. */
  @CanIgnoreReturnValue
  JsonNode run(
      Tideq tideq,
      String action,
      Map<String, ?> request,
      Output output,
      Function<JsonNode, ?> forPeople) {
    var whole = new HashMap<String, Object>(request);
    whole.put("goneNodes", gone);
    var answer = tideq.admin(action, whole);
    output.print(answer, forPeople);
    var silent = answer.path("silentNodes");
    UserException.require(
        !silent.isMissingNode(),
        "the change is made, but the node that answered runs an earlier release, which cannot tell whether every node has it. Stop any node that 'tideq status' cannot reach.");
    UserException.require(
        silent.isEmpty(),
        "the change is made, but nodes [%s] have not confirmed it, and may go on using the old key. Stop them, or mend their links: they hear of it as soon as they reach another node."
            .formatted(Table.joined(silent)));
    return answer;
  }
}
