package com.tidewell.tideq.bench;

/** Everything that the workers of one run share. */
record Load(Session session, Plan plan, Queues queues, Bodies bodies, Tally tally) {}
