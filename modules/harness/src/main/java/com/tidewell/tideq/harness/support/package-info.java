/** Waiting and reporting, for the rest of the harness. */
package com.tidewell.tideq.harness.support;
