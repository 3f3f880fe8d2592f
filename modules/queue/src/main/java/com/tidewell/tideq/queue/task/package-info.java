/**
 * Move tasks, which drain a dead-letter queue. Start reading at {@code MoveTask}. {@code
 * TaskDriver} runs it from the queue's first part, and {@code TaskSteps} and {@code Redriver} begin
 * its moves on each part. {@code LegacyTasks} is the stored form of those from before version 7.
 */
@NullMarked
package com.tidewell.tideq.queue.task;

import org.jspecify.annotations.NullMarked;
