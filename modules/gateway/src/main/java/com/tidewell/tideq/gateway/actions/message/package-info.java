/**
 * The actions on messages. Those of the data path, which {@code MessageActionType} lists, are
 * pooled state machines that allocate nothing: start at {@code MessageAction}. {@code
 * MessageOperations} lists our own, which run on futures.
 */
package com.tidewell.tideq.gateway.actions.message;
