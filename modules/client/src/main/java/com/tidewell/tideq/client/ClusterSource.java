package com.tidewell.tideq.client;

/** Implemented by a parent command, to hand its subcommands the cluster that the user chose. */
public interface ClusterSource {
  ClusterFile cluster();
}
