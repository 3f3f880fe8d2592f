/**
 * The replicated keys by which a stream knows another attempt at a send or a purge, and the memory
 * that they may take. Start reading at {@code DedupTable}.
 *
 * <p>{@code gateway.retry} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.stream.retry;

import org.jspecify.annotations.NullMarked;
