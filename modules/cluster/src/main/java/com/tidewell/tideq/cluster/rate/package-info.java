/**
 * Makes tenants' rates hold for the cluster. Start reading at {@code RateExchange}.
 *
 * <p>No call waits for any of this, and none of it is stored or needs a majority. A message that is
 * lost makes the rates less exact for a moment, and nothing else.
 */
@NullMarked
package com.tidewell.tideq.cluster.rate;

import org.jspecify.annotations.NullMarked;
