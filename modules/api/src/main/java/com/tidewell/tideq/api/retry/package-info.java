/**
 * The values that travel with a call to tell its attempts from other calls.
 *
 * <p>{@code gateway.retry} gives the whole picture.
 */
@NullMarked
package com.tidewell.tideq.api.retry;

import org.jspecify.annotations.NullMarked;
