/** Which nodes hold which shards. Values and pure functions only. */
package com.tidewell.tideq.cluster.placement;
