/**
 * Moves a cluster from the last release's version to this build's. Start reading at {@code
 * VersionGate}.
 */
package com.tidewell.tideq.cluster.upgrade;
