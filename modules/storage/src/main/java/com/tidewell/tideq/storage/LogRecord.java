package com.tidewell.tideq.storage;

import com.tidewell.tideq.base.Bytes;

/** A record of the log: a small head that says what it is, and a body. */
public record LogRecord(Bytes head, Bytes body) {}
