/** Adds up the copies of a move task that began before version 7. */
@NullMarked
package com.tidewell.tideq.gateway.legacy;

import org.jspecify.annotations.NullMarked;
