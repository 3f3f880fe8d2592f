package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;

/**
 * A record of the state store.
 *
 * @param pinned whether it stays open to swaps under the floor
 */
public record Revisioned(long revision, Bytes value, boolean pinned) {}
