package com.tidewell.tideq.api.topic;

import com.google.common.hash.Hashing;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a topic's entry records of a queue that it delivers to.
 *
 * <p>Invariant: no client learns of a queue's creation, deletion, or new policy or delay, until
 * every topic's link to it is current, and that topic's shard refuses older routes. So a node whose
 * copy of the catalog lags can address no later publish to the name's former queue, or under its
 * former policy.
 *
 * @param part {@link Part#NOWHERE} while no queue has the name
 * @param version the queue's, when the link was made
 * @param policyHash 0 if the queue has no policy
 */
public record QueueLink(
    long account, String name, Part part, long version, int delaySeconds, long policyHash) {
  private static final String FIRST_KEY = "Queue:";
  private static final String END_KEY = "Queue;";
  private static final String POLICY = "Policy";

  public static QueueLink to(Queue queue) {
    String policy = queue.settings().documents().get(POLICY);
    return new QueueLink(
        queue.account(),
        queue.name(),
        queue.parts().getFirst(),
        queue.version(),
        queue.settings().delaySeconds(),
        policy == null ? 0 : Hashing.sha256().hashUnencodedChars(policy).asLong() | 1);
  }

  /** All of a topic's. */
  public static List<QueueLink> in(QueueSettings topic) {
    return topic.documents().subMap(FIRST_KEY, END_KEY).entrySet().stream()
        .map(document -> parse(document.getKey(), document.getValue()))
        .toList();
  }

  public static @Nullable QueueLink find(QueueSettings topic, long account, String name) {
    String key = key(account, name);
    String value = topic.documents().get(key);
    return value == null ? null : parse(key, value);
  }

  /** The link to the same name, once no queue has it. */
  public QueueLink broken() {
    return toNoQueue(account, name);
  }

  public static QueueLink toNoQueue(long account, String name) {
    return new QueueLink(account, name, Part.NOWHERE, 0, 0, 0);
  }

  public boolean isBroken() {
    return part.equals(Part.NOWHERE);
  }

  /** Whether a publish would be treated alike under both. */
  public boolean actsAs(QueueLink other) {
    return part.equals(other.part)
        && delaySeconds == other.delaySeconds
        && policyHash == other.policyHash;
  }

  public boolean wasMadeForPolicyOf(Queue queue) {
    return to(queue).policyHash == policyHash;
  }

  /** Empty if it has none. */
  public static String policyOf(Queue queue) {
    return queue.settings().documents().getOrDefault(POLICY, "");
  }

  /** It takes what {@link #policyOf} gives. */
  public static Queue withPolicy(Queue queue, String policy) {
    var settings =
        queue
            .settings()
            .with(draft -> {
              if (policy.isEmpty()) draft.documents.remove(POLICY);
              else draft.documents.put(POLICY, policy);
            });
    return queue.withSettings(settings, queue.modifiedSeconds());
  }

  /** Its size is fixed, so that a full catalog cannot keep a link from being mended. */
  public void putInto(QueueSettings.Draft topic) {
    var out = new Encoder(32).fixed32(part.shard()).fixed64(part.subject());
    out.fixed64(version).fixed32(delaySeconds).fixed64(policyHash);
    topic.documents.put(
        key(account, name), Base64.getEncoder().encodeToString(out.toBytes().toArray()));
  }

  public void removeFrom(QueueSettings.Draft topic) {
    topic.documents.remove(key(account, name));
  }

  private static String key(long account, String name) {
    return FIRST_KEY + account + ":" + name;
  }

  private static QueueLink parse(String key, String value) {
    int colon = key.lastIndexOf(':');
    var in = new Decoder(Bytes.wrap(Base64.getDecoder().decode(value)));
    return new QueueLink(
        Long.parseLong(key, FIRST_KEY.length(), colon, 10),
        key.substring(colon + 1),
        new Part(in.fixed32(), in.fixed64()),
        in.fixed64(),
        in.fixed32(),
        in.fixed64());
  }

  /** Settings that differ from these in all that a link copies, and in nothing else. */
  public static QueueSettings withOtherTerms(QueueSettings settings) {
    return settings.with(draft -> {
      draft.delaySeconds = draft.delaySeconds == 0 ? 1 : 0;
      if (draft.documents.remove(POLICY) == null) draft.documents.put(POLICY, "{}");
    });
  }
}
