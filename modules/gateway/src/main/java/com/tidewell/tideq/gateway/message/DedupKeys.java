package com.tidewell.tideq.gateway.message;

import com.google.common.primitives.Longs;
import com.tidewell.tideq.api.CallStamp;
import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.gateway.auth.Crypto;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import javax.crypto.Mac;

/**
 * The keyed hashes by which shards recognise a repeated call. Each covers its purpose and the
 * queue's first subject, so it means nothing in another queue, or in a new one of the same name.
 */
public final class DedupKeys {
  /** Hashed by ordinal, so new purposes go at the end. */
  private enum Purpose {
    NAMED_SEND,
    UNNAMED_SEND,
    PURGE,
    NAMED_RECEIVE,
    UNNAMED_RECEIVE,
    GROUP,
    MOVE_TASK,
    CHANGE
  }

  private final Mac mac;
  private final Encoder fields = new Encoder(256);
  private final String idPrefix = HexFormat.of().formatHex(Credentials.randomBytes(16));

  /** Starts at random, as an attempt's tag holds this alone. */
  private long requests = Longs.fromByteArray(Credentials.randomBytes(Long.BYTES));

  public DedupKeys(Bytes clusterSecret) {
    mac = Crypto.hmac(Crypto.derive(clusterSecret, "dedup keys"));
  }

  /** See {@link Invocation#request}. */
  public long nextRequest() {
    return requests++;
  }

  /**
   * For a send with a dedup ID, given or made from its content.
   *
   * @param scope the group within which the ID counts, or empty for the whole queue
   */
  public DedupKey namedSend(Queue queue, String scope, String dedupId) {
    start(Purpose.NAMED_SEND, queue).text(scope).text(dedupId);
    return key(AttemptTag.ANY);
  }

  /**
   * For any other send. An invocation ID may hold only 48 random bits, and a false match would lose
   * a message, so everything else that a retry repeats goes in too.
   */
  public DedupKey unnamedSend(
      Queue queue, Invocation invocation, String entryId, Encodable contentDigests) {
    boolean hasId = !invocation.id().isEmpty();
    start(Purpose.UNNAMED_SEND, queue, invocation, hasId).text(entryId).value(contentDigests);
    return key(hasId ? invocation.tag() : AttemptTag.ANY);
  }

  /** An account's purges with no ID all have one hash, and so lock each other out. */
  public DedupKey purge(Queue queue, Invocation invocation) {
    start(Purpose.PURGE, queue, invocation, true);
    return key(invocation.tag());
  }

  /**
   * For a change of the catalog. It covers names, as its retry may meet another bearer of them.
   *
   * @param what the action, and whatever else tells it from others with no ID
   */
  public CallStamp change(Invocation invocation, String... what) {
    fields.clear();
    fields.choice(Purpose.CHANGE).number(invocation.account()).text(invocation.id());
    for (String each : what) fields.text(each);
    return new CallStamp(notZero(), invocation.tag(), invocation.signedSeconds());
  }

  public long namedReceive(Queue queue, long account, String attemptId) {
    start(Purpose.NAMED_RECEIVE, queue).number(account).text(attemptId);
    return notZero();
  }

  /** A false match would give one message to two workers, so the ID must be unique to count. */
  public long unnamedReceive(Queue queue, Invocation invocation) {
    start(Purpose.UNNAMED_RECEIVE, queue, invocation, invocation.unique());
    return notZero();
  }

  public long moveTask(Queue queue, Invocation invocation) {
    start(Purpose.MOVE_TASK, queue, invocation, invocation.unique());
    return notZero();
  }

  /** The same in every queue, since a message keeps its group when it is moved. */
  public long group(String groupId) {
    fields.clear();
    fields.choice(Purpose.GROUP).text(groupId);
    return notZero();
  }

  private Encoder start(Purpose purpose, Queue queue) {
    fields.clear();
    return fields.choice(purpose).number(queue.parts().getFirst().subject());
  }

  /** Without the client's ID, the hash covers only the cluster's own repeats of this request. */
  private Encoder start(Purpose purpose, Queue queue, Invocation invocation, boolean byId) {
    String id = byId ? invocation.id() : idPrefix + invocation.request();
    return start(purpose, queue).number(invocation.account()).text(id);
  }

  private DedupKey key(long attempt) {
    var hash = ByteBuffer.wrap(Crypto.sign(mac, fields.toBytes()));
    return new DedupKey(hash.getLong(), hash.getLong(), attempt);
  }

  private long notZero() {
    long hash = key(AttemptTag.ANY).high();
    return hash == 0 ? 1 : hash;
  }
}
