package com.tidewell.tideq.storage;

/**
 * Where a record lies in this node's log, or in a cold file. The log's addresses only rise, with
 * gaps. None means anything on another node.
 *
 * @param length the bytes that the record takes in the log
 */
public record Location(long address, int length) {
  /** The address just past the record. */
  public long end() {
    return address + length;
  }

  public boolean isCold() {
    return Addresses.isCold(Addresses.segment(address));
  }
}
