/**
 * Finishes the salvages, moves and move tasks that began before version 7. Nothing here begins any.
 * The rest of the engine knows it only as {@link com.tidewell.tideq.queue.OldWork}.
 */
@NullMarked
package com.tidewell.tideq.queue.legacy;

import org.jspecify.annotations.NullMarked;
