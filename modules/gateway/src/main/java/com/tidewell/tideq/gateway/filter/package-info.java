/**
 * The filter policies of subscriptions. Start reading at {@code Filter}. It knows nothing of topics
 * or requests. Memory is in proportion to the texts of the filters and the message, and time is
 * limited by {@code Effort}, since it runs on a loop that all tenants share.
 */
package com.tidewell.tideq.gateway.filter;
