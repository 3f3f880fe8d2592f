/**
 * Calls that span the parts of a queue, or many shards, built from the single calls of {@code api}.
 * {@code WideCalls} sends, counts and purges, {@code WidePolls} lets long polls wait on all parts
 * at once, and {@code Readings} gathers figures.
 *
 * <p>It stores nothing. The gateway, the cluster's own tasks and the simulator's clients all call
 * it.
 */
@NullMarked
package com.tidewell.tideq.wide;

import org.jspecify.annotations.NullMarked;
