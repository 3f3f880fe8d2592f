/**
 * What operators see and ask for, and what the catalog's leader does unasked about nodes: it
 * surveys them, weighs the shards and sees moves through. Start reading at {@code
 * PlacementController}.
 */
package com.tidewell.tideq.cluster.control;
