package com.tidewell.tideq.state;

import com.tidewell.tideq.base.Bytes;

/** A copy of a record of the state store. */
public record Revisioned(long revision, Bytes value) {}
