package com.tidewell.tideq.server.forward;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A worker's calls while it holds nothing, which may wait for one node at a time. */
final class Receiver {
  /** Short, since a stop waits for it. */
  static final int POLL_SECONDS = 5;

  private static final long RETRY_PAUSE_MILLIS = 500;

  /** A node replays a receive's claims to its retries, so one call is kept up for a while. */
  private static final long PATIENCE_MILLIS = 60_000;

  private final Line line;
  private final Mailbox mailbox;
  private final Consumer<String> notes;

  Receiver(Line line, Mailbox mailbox, Consumer<String> notes) {
    this.line = line;
    this.mailbox = mailbox;
    this.notes = notes;
  }

  /** It makes an attempt only while it is wanted. */
  List<JsonNode> receive(int most, int leaseSeconds, BooleanSupplier isWanted)
      throws InterruptedException {
    var request =
        Map.of(
            "MaxNumberOfMessages", most,
            "WaitTimeSeconds", POLL_SECONDS,
            "VisibilityTimeout", leaseSeconds,
            "MessageSystemAttributeNames", List.of("All"),
            "MessageAttributeNames", List.of("All"));
    return insist("ReceiveMessage", request, isWanted).path("Messages").valueStream().toList();
  }

  /** A missing node if no answer has come. It throws if the call is refused for good. */
  JsonNode insist(String action, Map<String, ?> members, BooleanSupplier isWanted)
      throws InterruptedException {
    long endMillis = mailbox.nowMillis() + PATIENCE_MILLIS;
    int node = line.bestNode();
    for (var call = Invocation.first(); isWanted.getAsBoolean(); call = call.next()) {
      var outcome = attempt(node++, action, members, call);
      if (outcome instanceof Outcome.Answered answer && answer.isSuccess()) return answer.json();
      if (Answers.isFinal(outcome)) throw Answers.explained(line, action, outcome);
      mailbox.sleep(RETRY_PAUSE_MILLIS);
      if (mailbox.nowMillis() > endMillis) {
        notes.accept(String.valueOf(Answers.explained(line, action, outcome).getMessage()));
        break;
      }
    }
    return MissingNode.getInstance();
  }

  private Outcome attempt(int node, String action, Map<String, ?> members, Invocation call)
      throws InterruptedException {
    var answer = new AtomicReference<@Nullable Outcome>();
    mailbox.expect(line.attempt(node, call.attempt() > 1, action, members, call), answer::set);
    while (true) {
      var outcome = answer.get();
      if (outcome != null) return outcome;
      mailbox.runNext(PATIENCE_MILLIS);
    }
  }
}
