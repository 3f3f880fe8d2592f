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

  /** The name of its file on the disk. */
  public String file() {
    return Segments.name(Addresses.segment(address));
  }

  public int offsetInFile() {
    return Addresses.offset(address);
  }

  public boolean isCold() {
    return Addresses.isCold(Addresses.segment(address));
  }
}
