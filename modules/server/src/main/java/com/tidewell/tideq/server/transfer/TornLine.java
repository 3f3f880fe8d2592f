package com.tidewell.tideq.server.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.async.ByteArrayFeeder;
import tools.jackson.core.json.JsonFactory;

/** The start of one line that an export was writing when it died. No other bytes are ever cut. */
final class TornLine {
  private static final String START = "{\"MessageId\":\"";
  private static final Pattern WITH_ID = Pattern.compile(Pattern.quote(START) + "([\\w-]+)\"");

  /** A message of 1 MiB, all escaped. */
  private static final int LONGEST_BYTES = 8 << 20;

  private TornLine() {}

  /** Only if its message is one that this transfer has yet to move. */
  static void cutOff(FileChannel file, RemoteQueue source, Progress progress) throws IOException {
    long from = Math.max(0, file.size() - LONGEST_BYTES);
    var tail = new String(Channels.newInputStream(file.position(from)).readAllBytes(), ISO_8859_1);
    int start = tail.lastIndexOf('\n') + 1;
    String last = tail.substring(start);
    if (last.isEmpty() || (start == 0 && from > 0) || !isUnfinishedValue(last)) return;
    if (isUnderWay(last, progress) || isStillIn(source, last)) file.truncate(from + start);
  }

  /** Sound JSON as far as it goes, so no whole message is among it. */
  private static boolean isUnfinishedValue(String text) {
    try (var parser =
        new JsonFactory().createNonBlockingByteArrayParser(ObjectReadContext.empty())) {
      ((ByteArrayFeeder) parser.nonBlockingInputFeeder())
          .feedInput(text.getBytes(ISO_8859_1), 0, text.length());
      while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
        if (parser.streamReadContext().inRoot()) return false;
      }
      return true;
    } catch (JacksonException _) {
      return false;
    }
  }

  private static boolean isUnderWay(String line, Progress progress) {
    return progress.notes(note -> !note.isStored()).stream()
        .map(note -> START + note.name() + '"')
        .anyMatch(start -> line.startsWith(start) || start.startsWith(line));
  }

  /** For a run that left no notes. */
  private static boolean isStillIn(RemoteQueue source, String line) {
    var id = WITH_ID.matcher(line);
    return id.lookingAt() && source.isTideq() && source.holds(id.group(1));
  }
}
