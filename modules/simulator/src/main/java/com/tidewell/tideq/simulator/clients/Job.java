package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Message;
import com.tidewell.tideq.api.Receipt;

/** A delivery in a worker's hands. */
record Job(TestQueue queue, long key, Receipt receipt) {
  Job(TestQueue queue, Message message) {
    this(queue, Letter.keyIn(message.payload()), new Receipt(message.sequence(), message.claim()));
  }
}
