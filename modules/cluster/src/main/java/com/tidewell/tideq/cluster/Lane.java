package com.tidewell.tideq.cluster;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.base.Peers;

/** One of a node's loops, and its view of the network. */
public record Lane(Loop loop, Peers peers) {}
