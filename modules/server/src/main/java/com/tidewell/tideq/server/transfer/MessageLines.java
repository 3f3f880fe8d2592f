package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.tidewell.tideq.server.UserException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Reads a file that has one message a line, in JSON. */
final class MessageLines implements Closeable {
  /** What SendMessage takes and a line does not, since it has the form of a received message. */
  private static final List<String> SEND_MEMBERS =
      List.of(
          "MessageGroupId",
          "MessageDeduplicationId",
          "DelaySeconds",
          "MessageSystemAttributes",
          "AWSTraceHeader");

  private static final String BYTE_ORDER_MARK = "\u00ef\u00bb\u00bf";

  private final Path file;
  private final BufferedReader reader;
  private final String run;
  private final boolean namesByContent;
  private final CRC32C checksum = new CRC32C();
  private long count;

  /** Blank lines at the end are not passed, since further lines may take their place. */
  private long passed;

  private long passedChecksum;

  /** The lines with no MessageId since {@link #chunkStart}. */
  private final Multiset<HashCode> nameless = HashMultiset.create();

  private long chunkStart;

  /**
   * With {@code namesByContent}, lines of one MessageId and body differ by run, group and
   * attributes, and a byte order mark is no part of the first line.
   */
  MessageLines(Path file, String run, boolean namesByContent) throws IOException {
    this.namesByContent = namesByContent;
    this.file = file;
    this.run = run;
    // A character a byte, so that bad UTF-8 is the fault of its own line.
    reader = Files.newBufferedReader(file, ISO_8859_1);
  }

  /** How many lines it has passed. */
  long count() {
    return passed;
  }

  /** Of those lines. */
  long checksum() {
    return passedChecksum;
  }

  void skipTo(long lines) throws IOException {
    while (count < lines && nextLine() != null) {}
    pass();
  }

  private void pass() {
    passed = count;
    passedChecksum = checksum.getValue();
  }

  void beginChunk() {
    chunkStart = passed;
    nameless.clear();
  }

  /** Null at the end. */
  @Nullable Parcel next() throws IOException {
    byte[] line = nextLine();
    while (line != null && new String(line, ISO_8859_1).isBlank()) line = nextLine();
    if (line == null) return null;
    pass();
    String label = "line " + count + " of " + file;
    var message = parse(line);
    if (message == null)
      throw new UserException(
          label
              + " is not a JSON object with a Body. Each line needs one, in UTF-8, with no array, commas or comments around it.");
    // Also of a line that seems sent: read as a number, its ID may be another line's.
    requireText(message, "MessageId", label);
    String id = message.path("MessageId").asString("");
    if (id.isEmpty()) id = nameOf(line);
    else if (namesByContent)
      id +=
          "\n" + run + message.at("/Attributes/MessageGroupId") + message.path("MessageAttributes");
    return Parcel.of(Long.toString(count), label, id, message);
  }

  static void requireSendableAsWritten(ObjectNode message, String label) {
    for (String member : List.of("Attributes", "MessageAttributes")) {
      var value = message.path(member);
      if (!value.isObject() && !(value.isEmpty() && value.asString("").isEmpty()))
        throw new UserException(label + " has " + member + " that are not a JSON object.");
      for (String name : message.propertyNames()) {
        if (name.equalsIgnoreCase(member) && !name.equals(member) && !message.path(name).isEmpty())
          throw new UserException(label + " has " + name + ". Spell it " + member + ".");
      }
    }
    for (var attribute : message.path("MessageAttributes"))
      requireText(attribute, "StringValue", label);
    requireText(message.path("Attributes"), "MessageGroupId", label);
    requireText(message.path("Attributes"), "AWSTraceHeader", label);
    for (String member : SEND_MEMBERS) {
      if (member.equals("DelaySeconds") && message.path(member).asString("").equals("0")) continue;
      if (message.hasNonNull(member))
        throw new UserException(
            "%s has %s, which an import does not send. A MessageGroupId or AWSTraceHeader goes in Attributes."
                .formatted(label, member));
    }
  }

  private static void requireText(JsonNode holder, String member, String label) {
    var value = holder.path(member);
    if (value.isFloatingPointNumber())
      throw new UserException(
          label + " has a decimal as its " + member + ". Put it in quotes, to keep its digits.");
    if (value.isObject() || value.isArray())
      throw new UserException(label + " needs a plain string as its " + member + ".");
  }

  /** Not by its number, or to take a refused line out would rename those behind it. */
  private String nameOf(byte[] line) {
    var text = Hashing.sha256().hashBytes(line);
    return run + " " + chunkStart + " " + text + " " + nameless.add(text, 1);
  }

  private static @Nullable ObjectNode parse(byte[] line) {
    try {
      return JsonMapper.shared().readTree(line) instanceof ObjectNode message
              && message.path("Body").isString()
          ? message
          : null;
    } catch (JacksonException _) {
      return null;
    }
  }

  private byte @Nullable [] nextLine() throws IOException {
    String text = reader.readLine();
    if (text == null) return null;
    if (count == 0 && namesByContent && text.startsWith(BYTE_ORDER_MARK))
      text = text.substring(BYTE_ORDER_MARK.length());
    byte[] line = text.getBytes(ISO_8859_1);
    checksum.update(line);
    checksum.update('\n');
    count++;
    return line;
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
