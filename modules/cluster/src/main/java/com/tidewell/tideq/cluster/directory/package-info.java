/**
 * Looks queues up, and creates, changes and deletes them across the catalog and their shards. Start
 * reading at {@code QueueChanges}.
 */
package com.tidewell.tideq.cluster.directory;
