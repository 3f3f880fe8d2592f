/**
 * The SQS API. Start reading at {@code Dispatcher}, which takes a request from {@code http}, checks
 * its signature with {@code auth}, parses it with {@code wire} and runs one of the {@code actions}.
 *
 * <p>The gateway stores nothing, and reaches the cluster only through {@code api.Backend}. Each
 * loop has its own dispatcher, digests and caches; the loops share only a memory budget.
 */
package com.tidewell.tideq.gateway;
