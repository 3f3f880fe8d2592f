package com.tidewell.tideq.storage;

/**
 * Where a record lies in this node's log. Addresses only rise, with gaps, and mean nothing on
 * another node.
 *
 * @param length the bytes that the record takes in the log
 */
public record Location(long address, int length) {
  /** The address just past the record. */
  public long end() {
    return address + length;
  }
}
