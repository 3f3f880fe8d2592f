/**
 * Reads the messages out of a copy of one node, whose replicas may have diverged. Start at {@link
 * com.tidewell.tideq.server.salvage.Salvage}.
 *
 * <p>The copy is never written to, and the cluster is never called. All that is destructive is done
 * to a scratch copy, in a {@code Sandbox} of processes that can link with no other node.
 */
package com.tidewell.tideq.server.salvage;
