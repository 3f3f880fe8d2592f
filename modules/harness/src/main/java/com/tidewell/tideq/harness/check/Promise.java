package com.tidewell.tideq.harness.check;

/** The promises that a history can break. docs/guarantees.md states each in full. */
public enum Promise {
  /** An acknowledged message stays until it is deleted, purged or dead-lettered. */
  NOTHING_LOST,
  /** Within five minutes a dedup ID yields one message ID, which no other message has. */
  ONE_ID_PER_SEND,
  /** A body comes back as it was sent. */
  BODY_UNCHANGED,
  /** Every message that is seen was sent to that queue, before it was seen. */
  NOTHING_INVENTED,
  /** Each delivery has a new receipt and a higher receive count than the one before. */
  ONE_RECEIPT,
  /** A receipt is refused after the next delivery, a purge or a move. */
  STALE_RECEIPT_REFUSED,
  /** Any other receipt is accepted, and the delete that won can be repeated. */
  VALID_RECEIPT_ACCEPTED,
  /** A call that is refused has done nothing, in any of its attempts. */
  REFUSAL_DID_NOTHING,
  /** A message is not delivered again before its visibility timeout ends. */
  NO_EARLY_REDELIVERY,
  /** A message is not delivered before its delay ends. */
  DELAY_HONOURED,
  /** No receive, read or listing returns a message after its delete or purge is acknowledged. */
  GONE_STAYS_GONE,
  /** A count includes every live message and no other. */
  EXACT_COUNTS,
  /** A listing has every message that was live throughout, and none twice. */
  EXACT_LISTINGS,
  /** A standard queue gives no empty receive while a message waits for its first delivery. */
  EMPTY_MEANS_EMPTY,
  /** A FIFO message is delivered only after, or just behind, the earlier ones of its group. */
  FIFO_ORDER,
  /** A message moves to the dead-letter queue after its allowed deliveries, and only then. */
  DEAD_LETTERED_ONCE,
  /** A move task takes each message to its destination once, or leaves it. */
  REDRIVEN_ONCE,
  /** A message that a worker holds, or has deleted, is not deleted or redriven by its ID. */
  NOT_FROM_UNDER_A_WORKER,
  /** An acknowledged change to a queue, a grant or a key holds for later calls on every node. */
  CHANGES_HOLD,
  /** A shard without a majority answers nothing. */
  NO_ANSWER_WITHOUT_MAJORITY,
  /** A shard with a sound majority answers, whatever has become of the others. */
  KEEPS_SERVING,

  /** A queue that is subscribed throughout a publish gets the message, if its filter passes it. */
  EACH_SUBSCRIBER_GETS_IT
}
