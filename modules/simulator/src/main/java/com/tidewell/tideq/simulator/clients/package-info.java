/**
 * Clients that call the nodes where the gateway would, and record what they see for the history
 * checker. They know nothing of faults. Start reading at {@code Workload}.
 */
package com.tidewell.tideq.simulator.clients;
