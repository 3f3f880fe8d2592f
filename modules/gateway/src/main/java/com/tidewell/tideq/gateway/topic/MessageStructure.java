package com.tidewell.tideq.gateway.topic;

import com.tidewell.tideq.gateway.wire.Characters;
import com.tidewell.tideq.gateway.wire.JsonScanner;
import com.tidewell.tideq.gateway.wire.JsonScanner.NotJsonException;
import com.tidewell.tideq.gateway.wire.JsonScanner.Token;
import com.tidewell.tideq.gateway.wire.Slice;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.HashMap;
import java.util.Map;

/** A message that is a JSON object, with a text for each protocol. */
public final class MessageStructure {
  public static final String PARAMETER = "MessageStructure";

  private static final String DEFAULT = "default";
  private static final String QUEUES = "sqs";
  private static final String NO_DEFAULT = "It has no default entry.";

  private MessageStructure() {}

  /** Narrows the body to the text for queues, which it decodes where that lies. */
  public static void choose(String structure, Slice body) {
    if (!structure.equals("json")) throw SnsErrors.invalid(PARAMETER, "It can only be json.");
    var texts = textsIn(body);
    var fallback = texts.get(DEFAULT);
    if (fallback == null) throw SnsErrors.invalid("Message", NO_DEFAULT);
    var text = texts.getOrDefault(QUEUES, fallback);
    if (text.isEmpty() || !Characters.areAllowed(text.array(), text.start(), text.end()))
      throw SnsErrors.invalid(
          "Message", "Its text for queues is empty, or has a character that is not allowed.");
    body.set(text.array(), text.start(), text.length());
  }

  public static boolean lacksDefault(SqsException fault) {
    return fault.getMessage().endsWith(NO_DEFAULT);
  }

  /** Only those that a queue may get. As in SNS, an entry that is no string is ignored. */
  private static Map<String, Slice> textsIn(Slice body) {
    var texts = new HashMap<String, Slice>();
    var json = new JsonScanner(body);
    try {
      if (json.next() != Token.OBJECT) return texts;
      while (json.next() == Token.NAME) {
        var name = json.textInPlace();
        var first = json.next();
        if (first != Token.STRING || !(name.is(DEFAULT) || name.is(QUEUES))) json.skip(first);
        else if (texts.put(name.toString(), json.textInPlace()) != null)
          throw SnsErrors.invalid("Message", "It has two entries for " + name + ".");
      }
      json.finish();
      return texts;
    } catch (NotJsonException _) {
      throw SnsErrors.invalid("Message", "It is not valid JSON.");
    }
  }
}
