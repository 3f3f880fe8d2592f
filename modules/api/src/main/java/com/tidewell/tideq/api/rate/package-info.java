/**
 * What holds a tenant's calls to its rates on one node. The gateway spends from a {@code
 * RateBucket}, and the cluster sets how fast that refills.
 */
@NullMarked
package com.tidewell.tideq.api.rate;

import org.jspecify.annotations.NullMarked;
