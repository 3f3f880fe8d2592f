/**
 * Tenants, keys, queues, nodes and placement: one Raft group, and a copy of it on every node. Start
 * reading at {@code Catalog}.
 *
 * <p>Every read is answered from the copy, on any loop and without locks. A read that must be
 * current first waits until the copy has reached a revision that a quorum has confirmed.
 */
package com.tidewell.tideq.cluster.catalog;
