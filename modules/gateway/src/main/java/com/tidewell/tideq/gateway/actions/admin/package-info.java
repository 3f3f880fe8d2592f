/** The admin API, which {@code AdminOperations} lists. */
package com.tidewell.tideq.gateway.actions.admin;
