/**
 * One log for all of a node's groups, which is also where message bodies stay, and checkpoints of
 * the groups' pages. Users need {@code Storage} and {@code GroupStorage}; {@code NodeStorage} puts
 * the parts together.
 *
 * <p>A record goes from {@code Group} through {@code LogBuffer} to {@code LogWriter}. {@code
 * Checkpointer} saves pages, {@code Reclaimer} frees segments, and {@code Recovery} reads it all
 * back. Files, threads and time come only from a {@code Disk}, so all of this runs in simulation.
 */
package com.tidewell.tideq.storage;
