package com.tidewell.tideq.api;

/** Names one delivery of a message: the revision at which it was claimed. */
public record Receipt(long sequence, long claim) {}
