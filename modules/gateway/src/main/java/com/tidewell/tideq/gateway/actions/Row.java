package com.tidewell.tideq.gateway.actions;

/** An operation that runs on futures, and what runs it once its guards have passed. */
public record Row(Operation operation, Action action) {}
