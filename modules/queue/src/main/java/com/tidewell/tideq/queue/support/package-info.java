/**
 * Compact sets, heaps and timers, and ways to spread work over a loop's turns. It uses no other
 * package of this module.
 */
@NullMarked
package com.tidewell.tideq.queue.support;

import org.jspecify.annotations.NullMarked;
