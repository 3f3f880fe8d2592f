/**
 * Clients that reach the simulated nodes through their real gateways, and the ledger that judges
 * them by HTTP answers alone. Start reading at {@code Shop}.
 */
package com.tidewell.tideq.simulator.http;
