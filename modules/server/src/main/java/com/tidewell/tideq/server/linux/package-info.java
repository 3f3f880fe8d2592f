/**
 * What a node asks of Linux to keep its latency down: a core for each busy loop, and heap that is
 * in memory before a collection needs it. A node works without either, as on other systems.
 */
@NullMarked
package com.tidewell.tideq.server.linux;

import org.jspecify.annotations.NullMarked;
