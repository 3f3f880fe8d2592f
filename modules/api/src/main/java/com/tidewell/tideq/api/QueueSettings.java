package com.tidewell.tideq.api;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSortedMap;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a tenant has set on a queue.
 *
 * @param rules what the queue's shards enforce; the gateway enforces the rest
 * @param width how many parts the queue has at least; it never falls
 * @param deadLetterQueue empty, or the name of the queue that the rules' dead-letter target follows
 * @param documents further attributes by name, as the tenant wrote them, such as {@code Policy}
 */
public record QueueSettings(
    Rules rules,
    int visibilitySeconds,
    int delaySeconds,
    int waitSeconds,
    int maxMessageBytes,
    int width,
    String deadLetterQueue,
    SortedMap<String, String> documents,
    SortedMap<String, String> tags)
    implements Encodable {
  public static final int MAX_WIDTH = 64;

  /**
   * Each change copies, logs and sends them whole, and a backup's page holds them whole. This is
   * enough for the most subscriptions with the longest names, and the smallest node can carry it.
   */
  public static final int MAX_STORED_BYTES = 2 << 20;

  /** The document that says which queues may send their dead letters here. */
  public static final String REDRIVE_ALLOW_POLICY = "RedriveAllowPolicy";

  /** The two strings of a document, beside their characters. */
  private static final int DOCUMENT_BYTES = 96;

  public QueueSettings {
    tags = PackedTags.of(tags);
  }

  /** For a narrow queue with no named dead-letter queue, documents or tags. */
  public static QueueSettings plain(Rules rules, int visibilitySeconds, int maxMessageBytes) {
    return new QueueSettings(
        rules,
        visibilitySeconds,
        0,
        0,
        maxMessageBytes,
        1,
        "",
        ImmutableSortedMap.of(),
        ImmutableSortedMap.of());
  }

  /** A copy to change. */
  public static final class Draft {
    public int retentionSeconds;
    public Rules.@Nullable DeadLetter deadLetter;
    public int visibilitySeconds;
    public int delaySeconds;
    public int waitSeconds;
    public int maxMessageBytes;
    public int width;
    public String deadLetterQueue;
    public final NavigableMap<String, String> documents;
    public final NavigableMap<String, String> tags;
    private final Rules fixed;

    public Draft(QueueSettings from) {
      fixed = from.rules;
      retentionSeconds = from.rules.retentionSeconds();
      deadLetter = from.rules.deadLetter();
      visibilitySeconds = from.visibilitySeconds;
      delaySeconds = from.delaySeconds;
      waitSeconds = from.waitSeconds;
      maxMessageBytes = from.maxMessageBytes;
      width = from.width;
      deadLetterQueue = from.deadLetterQueue;
      documents = new TreeMap<>(from.documents);
      tags = new TreeMap<>(from.tags);
    }

    public QueueSettings settings() {
      return new QueueSettings(
          new Rules(fixed.fifo(), retentionSeconds, fixed.maxInFlight(), deadLetter),
          visibilitySeconds,
          delaySeconds,
          waitSeconds,
          maxMessageBytes,
          width,
          deadLetterQueue,
          ImmutableSortedMap.copyOf(documents),
          tags);
    }
  }

  public QueueSettings with(Consumer<Draft> change) {
    var draft = new Draft(this);
    change.accept(draft);
    return draft.settings();
  }

  /** The most heap that its names, documents and tags take. The catalog charges for it. */
  public long textBytes() {
    long bytes = (long) deadLetterQueue.length() + PackedTags.of(tags).encoded().length();
    for (var document : documents.entrySet())
      bytes += DOCUMENT_BYTES + document.getKey().length() + 2L * document.getValue().length();
    return bytes;
  }

  /** What its documents and tags take in UTF-8. */
  public long storedBytes() {
    long bytes = PackedTags.of(tags).encoded().length();
    for (var document : documents.entrySet())
      bytes +=
          (long) Utf8.encodedLength(document.getKey()) + Utf8.encodedLength(document.getValue());
    return bytes;
  }

  public QueueSettings withWidth(int parts) {
    return with(draft -> draft.width = parts);
  }

  public QueueSettings withDeadLetter(String queue, Rules.DeadLetter rule) {
    return with(draft -> {
      draft.deadLetterQueue = queue;
      draft.deadLetter = rule;
    });
  }

  @Override
  public void encode(Encoder out) {
    out.value(rules).number(visibilitySeconds).number(delaySeconds).number(waitSeconds);
    out.number(maxMessageBytes).number(width).text(deadLetterQueue);
    encode(out, documents);
    out.raw(PackedTags.of(tags).encoded());
  }

  static void encode(Encoder out, SortedMap<String, String> map) {
    out.list(map.entrySet(), (to, entry) -> to.text(entry.getKey()).text(entry.getValue()));
  }

  public static QueueSettings decode(Decoder in) {
    return new QueueSettings(
        Rules.decode(in),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.smallNumber(),
        in.text(),
        decodeMap(in),
        PackedTags.decode(in));
  }

  private static SortedMap<String, String> decodeMap(Decoder in) {
    return ImmutableSortedMap.copyOf(in.list(from -> Map.entry(from.text(), from.text())));
  }
}
