package com.tidewell.tideq.gateway.message;

import com.tidewell.tideq.api.DedupKey;
import com.tidewell.tideq.api.Queue;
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
    MOVE_TASK
  }

  private final Mac mac;
  private final Encoder fields = new Encoder(256);
  private final String idPrefix = HexFormat.of().formatHex(Credentials.randomBytes(16));
  private long idsMade;

  public DedupKeys(Bytes clusterSecret) {
    mac = Crypto.hmac(Crypto.derive(clusterSecret, "dedup keys"));
  }

  /** An invocation ID for a call that came without one. */
  public String freshId() {
    return idPrefix + idsMade++;
  }

  /**
   * For a send with a dedup ID, given or made from its content.
   *
   * @param scope the group within which the ID counts, or empty for the whole queue
   */
  public DedupKey namedSend(Queue queue, String scope, String dedupId) {
    start(Purpose.NAMED_SEND, queue).text(scope).text(dedupId);
    return key(0);
  }

  /**
   * For any other send. An invocation ID may hold only 48 random bits, and a false match would lose
   * a message, so everything else that a retry repeats goes in too.
   */
  public DedupKey unnamedSend(
      Queue queue, Invocation invocation, String entryId, Encodable contentDigests) {
    start(Purpose.UNNAMED_SEND, queue, invocation).text(entryId).value(contentDigests);
    return key(invocation.firstAttemptMark());
  }

  public DedupKey purge(Queue queue, Invocation invocation) {
    start(Purpose.PURGE, queue, invocation);
    return key(invocation.firstAttemptMark());
  }

  public long namedReceive(Queue queue, long account, String attemptId) {
    start(Purpose.NAMED_RECEIVE, queue).number(account).text(attemptId);
    return notZero();
  }

  public long unnamedReceive(Queue queue, Invocation invocation) {
    start(Purpose.UNNAMED_RECEIVE, queue, invocation);
    return notZero();
  }

  public long moveTask(Queue queue, Invocation invocation) {
    start(Purpose.MOVE_TASK, queue, invocation);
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

  private Encoder start(Purpose purpose, Queue queue, Invocation invocation) {
    return start(purpose, queue).number(invocation.account()).text(invocation.id());
  }

  private DedupKey key(int firstAttempt) {
    var hash = ByteBuffer.wrap(Crypto.sign(mac, fields.toBytes()));
    return new DedupKey(hash.getLong(), hash.getLong(), firstAttempt);
  }

  private long notZero() {
    long hash = key(0).high();
    return hash == 0 ? 1 : hash;
  }
}
