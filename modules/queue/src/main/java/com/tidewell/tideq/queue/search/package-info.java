/**
 * Looks at messages without receiving them. {@code Inspection} counts, lists and reads, {@code
 * Search} matches their contents, and {@code Removal} deletes or redrives one that was found.
 */
@NullMarked
package com.tidewell.tideq.queue.search;

import org.jspecify.annotations.NullMarked;
