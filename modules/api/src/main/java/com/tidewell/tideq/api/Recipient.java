package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import java.util.Arrays;

/**
 * The gateway behind a receive, as far as its shard must know it to claim only what it can show. A
 * receive names one from version 9.
 *
 * @param account the queue's owner
 * @param keyIds those of the master keys that it holds, in four bytes each
 * @param isWary whether it has lately met an unreadable message, and so wants all authenticated
 */
public record Recipient(long account, Bytes keyIds, boolean isWary) {
  /** Whether a payload is plain, or under one of those keys. It moves the decoder. */
  public static boolean hasKeyFor(Decoder payload, Bytes keyIds) {
    if (!Payloads.skipToKeyId(payload)) return true;
    int id = payload.position();
    for (int at = keyIds.offset(); at < keyIds.offset() + keyIds.length(); at += Integer.BYTES) {
      if (Arrays.equals(
          keyIds.array(), at, at + Integer.BYTES, payload.array(), id, id + Integer.BYTES))
        return true;
    }
    return false;
  }
}
