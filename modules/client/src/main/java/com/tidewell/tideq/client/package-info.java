/**
 * A small signing client for the public and admin APIs, for Tideq's own tools. Start reading at
 * {@link com.tidewell.tideq.client.Connection}.
 *
 * <p>Unlike an AWS SDK a connection never retries, and it tells a call that was never sent from one
 * whose outcome is unknown, which a history checker needs. It knows no action's shape and depends
 * on no server module, so it also checks the server's SigV4 independently.
 */
package com.tidewell.tideq.client;
