/** Runs the replicas that are placed on this node, and steers their leaders. */
package com.tidewell.tideq.cluster.hosting;
