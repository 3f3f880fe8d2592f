/**
 * The filter policies of subscriptions. Start reading at {@code Filter}. It knows nothing of topics
 * or requests. A filter's memory is in proportion to its text, and its time is limited by {@code
 * Effort}, since it runs on a loop that all tenants share.
 */
package com.tidewell.tideq.gateway.filter;
