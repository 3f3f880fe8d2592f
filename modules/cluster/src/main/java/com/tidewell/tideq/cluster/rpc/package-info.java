/**
 * Plumbing for work off the data path: questions to other nodes, and operations of several steps
 * with one deadline. Steps are plain callbacks, so that a broken invariant reaches the loop.
 */
package com.tidewell.tideq.cluster.rpc;
