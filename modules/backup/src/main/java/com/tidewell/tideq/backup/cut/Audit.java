package com.tidewell.tideq.backup.cut;

import com.tidewell.tideq.backup.archive.Records;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.stream.BodyRef;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Compares the bodies that a frozen index lists with those in the objects that the store has taken,
 * by their count and a digest.
 */
final class Audit {
  /** Says which messages it is about. Others may be stored too, for a second time. */
  @FunctionalInterface
  interface Scope {
    boolean has(long subject, long sequence);
  }

  private final Scope scope;
  private long owed;
  private long digest;

  Audit(Scope scope) {
    this.scope = scope;
  }

  void listed(BodyRef ref) {
    add(1, ref.subject(), ref.sequence(), ref.bodyBytes());
  }

  void stored(Bytes object) {
    Records.readBodies(
        object, (subject, sequence, body) -> add(-1, subject, sequence, body.length()));
  }

  /** For one that is listed as lost, or that no later cut lists. */
  void excused(BodyRef ref) {
    add(-1, ref.subject(), ref.sequence(), ref.bodyBytes());
  }

  boolean balances() {
    return owed == 0 && digest == 0;
  }

  private void add(int sign, long subject, long sequence, int bodyBytes) {
    if (!scope.has(subject, sequence)) return;
    owed += sign;
    long place = HashCommon.murmurHash3(HashCommon.murmurHash3(subject) + sequence);
    digest += sign * HashCommon.murmurHash3(place + bodyBytes);
  }
}
