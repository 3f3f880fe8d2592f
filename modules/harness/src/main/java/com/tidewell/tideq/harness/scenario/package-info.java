/**
 * Stories of faults and traffic. Start reading at {@link
 * com.tidewell.tideq.harness.scenario.Scenario}.
 *
 * <p>A script starts a cluster, then makes calls and faults. It need assert little: afterwards the
 * cluster is healed and drained, and every call that it made is checked against every promise.
 */
package com.tidewell.tideq.harness.scenario;
