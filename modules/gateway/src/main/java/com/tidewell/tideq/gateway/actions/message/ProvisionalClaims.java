package com.tidewell.tideq.gateway.actions.message;

import com.tidewell.tideq.api.Backend;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.retry.AttemptStamp;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Only for version 8, whose shards claim what a gateway may be unable to read. A receive with a
 * timeout of 0 then hides its messages until it has decrypted them. Other receives would otherwise
 * use up the count of one that this node has yet to hand back.
 */
final class ProvisionalClaims {
  static final int SECONDS = 5;

  private ProvisionalClaims() {}

  /** Until a key has been chosen, every node has the only one. */
  static boolean areNeeded(int visibilitySeconds, Backend backend) {
    return visibilitySeconds == 0 && !backend.tenants().masterKeysInUse().isEmpty();
  }

  /** If that fails, the messages are shown all the same, and their timeouts run long. */
  static CompletableFuture<WideReceive.Found> release(
      Backend backend, Queue queue, WideReceive.Found found, List<Receipt> readable) {
    if (readable.isEmpty()) return CompletableFuture.completedFuture(found);
    var releases = readable.stream().map(receipt -> new Call.Change(receipt, 0)).toList();
    var call = new Call.ChangeVisibility(releases, AttemptStamp.OF_ITS_RECEIVE);
    return backend.queues().call(queue, found.part(), call).handle((_, _) -> found);
  }
}
