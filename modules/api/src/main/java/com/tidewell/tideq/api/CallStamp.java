package com.tidewell.tideq.api;

import com.tidewell.tideq.base.AttemptTag;

/**
 * What tells the attempts at one change of the catalog from other changes.
 *
 * @param hash the same for every attempt
 * @param attempt an {@link AttemptTag}
 * @param signedSeconds by the client's clock, which is the one that its retry goes by too
 */
public record CallStamp(long hash, long attempt, long signedSeconds) {}
