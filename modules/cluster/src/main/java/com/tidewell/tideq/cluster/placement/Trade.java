package com.tidewell.tideq.cluster.placement;

/** The heavy node gives one shard's replica to the light node, and takes another's. */
record Trade(int heavy, int given, int light, int taken) {}
