package com.tidewell.tideq.api;

/** Where each message of one send is stored. A duplicate has its original's place. */
public interface Places {
  /** The part that was asked, unless the original was sent before its queue was widened. */
  Part part(int index, Part asked);

  long sequence(int index);
}
