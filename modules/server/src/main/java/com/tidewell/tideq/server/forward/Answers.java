package com.tidewell.tideq.server.forward;

import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.Outcome;
import com.tidewell.tideq.server.UserException;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** What a node's refusals mean to a worker. */
final class Answers {
  /** Of one entry in a batch of deletes, or of changes of visibility. */
  enum Entry {
    MADE,
    /** It would have undone a newer change. */
    OVERTAKEN,
    /** Its receipt is of no more use. */
    REFUSED,
    UNKNOWN
  }

  /** To a repeated call a node gives 503 in place of a 4xx, and names that in its message. */
  private static final Pattern WITHHELD = Pattern.compile("The last was refused with ([\\w.]+):");

  private static final String OVERTAKEN = "could undo a newer call";

  /** With no code, the answer is a proxy's. */
  private static final Set<String> PASSING =
      Set.of("", "OverLimit", "RequestThrottled", "RequestTimeout");

  private static final Set<String> THROTTLED = Set.of("OverLimit", "RequestThrottled");

  private Answers() {}

  /** Whether to repeat the call is of no use, as when its key or its queue is gone. */
  static boolean isFinal(Outcome failure) {
    if (!(failure instanceof Outcome.Answered answer)) return false;
    var withheld = WITHHELD.matcher(answer.errorMessage());
    return withheld.find()
        ? !PASSING.contains(withheld.group(1))
        : !answer.isRetryable() && !PASSING.contains(answer.errorCode());
  }

  /** Whether a quota has refused it, which any other call would use up further. */
  static boolean isThrottled(Outcome failure) {
    if (!(failure instanceof Outcome.Answered answer)) return false;
    var withheld = WITHHELD.matcher(answer.errorMessage());
    return THROTTLED.contains(withheld.find() ? withheld.group(1) : answer.errorCode());
  }

  static Entry of(JsonNode answer, String id) {
    if (!entry(answer.path("Successful"), id).isMissingNode()) return Entry.MADE;
    var failure = entry(answer.path("Failed"), id);
    String message = failure.path("Message").asString("");
    if (message.contains(OVERTAKEN)) return Entry.OVERTAKEN;
    var withheld = WITHHELD.matcher(message);
    boolean isWithheld = withheld.find();
    String code = isWithheld ? withheld.group(1) : failure.path("Code").asString("");
    return (isWithheld || failure.path("SenderFault").asBoolean(false)) && !PASSING.contains(code)
        ? Entry.REFUSED
        : Entry.UNKNOWN;
  }

  static UserException explained(Line line, String action, Outcome failure) {
    var cause = new CallFailedException(action, failure);
    return new UserException(line.url() + ": " + cause.getMessage(), cause);
  }

  private static JsonNode entry(JsonNode entries, String id) {
    for (var entry : entries) {
      if (entry.path("Id").asString("").equals(id)) return entry;
    }
    return entries.path(id);
  }
}
