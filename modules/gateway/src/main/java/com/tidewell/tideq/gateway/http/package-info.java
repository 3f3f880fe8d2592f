/**
 * HTTP/1.1 connections, and their bounds in memory and time. It knows nothing of SQS.
 *
 * <p>A connection serves one call at a time. It has no timer or buffer of its own while it is idle:
 * one sweep a second checks the deadlines of all connections on a loop. A call under way has a
 * reused slot, the {@code HttpCall}.
 */
package com.tidewell.tideq.gateway.http;
