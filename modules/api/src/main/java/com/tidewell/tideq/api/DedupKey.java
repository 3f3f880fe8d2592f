package com.tidewell.tideq.api;

/**
 * A keyed 128-bit hash that is the same for every attempt at one call.
 *
 * @param firstAttempt 0, or the second at which an SDK signed a first attempt. Two first attempts
 *     signed at different times are different calls, even if their hashes are equal.
 */
public record DedupKey(long high, long low, int firstAttempt) {}
