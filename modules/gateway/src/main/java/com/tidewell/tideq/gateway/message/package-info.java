/**
 * What a message is to the gateway: the payload that shards store without looking inside, and the
 * IDs, receipts and dedup keys that are made under the cluster's secret.
 *
 * <p>All of these outlive a process, so their encodings may gain versions but never change.
 */
package com.tidewell.tideq.gateway.message;
