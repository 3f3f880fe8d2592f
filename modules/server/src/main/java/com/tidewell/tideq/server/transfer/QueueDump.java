package com.tidewell.tideq.server.transfer;

import com.tidewell.tideq.client.Folders;
import com.tidewell.tideq.server.UserException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;

/** Writes a Tideq queue's messages as an export does, hidden ones too, and receives none. */
public final class QueueDump {
  private static final int READS_AT_ONCE = 16;

  private QueueDump() {}

  /**
   * Replaces the file in one step, and returns how many messages it has.
   *
   * @throws UserException if some could not be read, once the file has all the others
   */
  public static long write(RemoteQueue queue, Path file) throws IOException {
    var draft = file.resolveSibling(file.getFileName() + ".new");
    var failure = new AtomicReference<UserException>();
    long count = 0;
    try (var out = new FileOutputStream(draft.toFile())) {
      var messages =
          queue
              .list()
              .gather(Gatherers.mapConcurrent(READS_AT_ONCE, each -> read(queue, each, failure)))
              .flatMap(List::stream);
      for (var message : (Iterable<JsonNode>) messages::iterator) {
        out.write(FileTarget.lineOf(Parcel.fromQueue(message)));
        count++;
      }
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Folders.syncNameOf(file);
    if (failure.get() != null) throw failure.get();
    return count;
  }

  /** Empty if the message has left meanwhile. */
  private static List<JsonNode> read(
      RemoteQueue queue, JsonNode listed, AtomicReference<UserException> failure) {
    String id = listed.path("MessageId").asString();
    try {
      var message = queue.peek(id);
      if (message.isMissingNode()) return List.of();
      UserException.require(message.has("Body"), "the message " + id + " has no body.");
      return List.of(message);
    } catch (UserException e) {
      failure.set(e);
      return List.of();
    }
  }
}
