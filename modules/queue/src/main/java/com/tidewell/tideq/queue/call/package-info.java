/**
 * What every call goes through between its arrival and its one reply: start reading at {@code
 * Operation}. {@code Send} and the calls on a whole queue ({@code Management}) are here too.
 */
@NullMarked
package com.tidewell.tideq.queue.call;

import org.jspecify.annotations.NullMarked;
