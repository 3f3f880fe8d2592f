package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Encoder;

/** Commands that are to be consecutive entries. They are encoded in order, once each. */
public interface Commands {
  int count();

  void encode(int position, Encoder out);
}
