/** The catalog's side of a salvage that began before version 7. */
@NullMarked
package com.tidewell.tideq.cluster.legacy;

import org.jspecify.annotations.NullMarked;
