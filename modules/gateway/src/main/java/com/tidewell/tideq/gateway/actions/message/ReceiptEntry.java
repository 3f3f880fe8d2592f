package com.tidewell.tideq.gateway.actions.message;

/** A receipt that is presented to delete its message, or to change its visibility. */
final class ReceiptEntry extends RequestEntry {
  long subject;
  long sequence;
  long claim;
  int visibilitySeconds;

  ReceiptEntry(int index) {
    super(index);
  }
}
