/**
 * The actions on queues, their settings and their move tasks. {@code QueueOperations} lists them.
 */
package com.tidewell.tideq.gateway.actions.queue;
