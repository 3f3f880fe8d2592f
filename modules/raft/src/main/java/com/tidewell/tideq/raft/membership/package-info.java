/**
 * Changes who belongs to a group, one safe step at a time. {@code MembershipReconciler} works out
 * the next step, and {@code Reconfiguration} has the leader take it.
 */
@NullMarked
package com.tidewell.tideq.raft.membership;

import org.jspecify.annotations.NullMarked;
