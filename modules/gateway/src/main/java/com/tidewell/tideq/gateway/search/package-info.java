/**
 * What a search asks for, and the test of a stored message against that. The test runs on the loop
 * of the shard that holds the message, so no body crosses a link. Its time is linear in the
 * message's size, whatever the text.
 */
package com.tidewell.tideq.gateway.search;
