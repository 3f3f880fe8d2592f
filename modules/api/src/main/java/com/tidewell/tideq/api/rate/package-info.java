/**
 * What holds a tenant to its rates and connections on one node. The gateway uses an {@code
 * Allotment}, and the cluster sets its share.
 */
@NullMarked
package com.tidewell.tideq.api.rate;

import org.jspecify.annotations.NullMarked;
