/**
 * The two wire protocols, JSON 1.0 and Query with XML. Both are parsed into {@code Params} and
 * written through {@code Output}, so that each action is written once. {@code SqsError} lists every
 * error that a client can see.
 */
package com.tidewell.tideq.gateway.wire;
