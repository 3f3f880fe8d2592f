package com.tidewell.tideq.gateway.actions;

/** What a call is counted as. A batch is one call of its kind. */
public enum Kind {
  SEND,
  RECEIVE,
  DELETE,
  CHANGE_VISIBILITY,
  OTHER
}
