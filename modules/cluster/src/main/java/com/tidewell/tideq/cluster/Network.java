package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Greeter;
import com.tidewell.tideq.base.Peers;
import java.util.function.IntFunction;

/** What carries a node's messages: sockets, or a simulation of them. */
@FunctionalInterface
public interface Network {
  /** Connects the node, and gives each of its loops' view of the others, by the loop's index. */
  IntFunction<Peers> join(Greeter greeter);
}
