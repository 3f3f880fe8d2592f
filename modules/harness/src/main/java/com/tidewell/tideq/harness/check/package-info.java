/**
 * Checks a history against the service's promises. Start reading at {@link
 * com.tidewell.tideq.harness.check.Checker} and {@link com.tidewell.tideq.harness.check.Promise}.
 *
 * <p>A violation is reported only if no timing of the calls within their spans, and no choice of
 * which unknown calls took effect, explains what was seen. The checks know only the public
 * contract: this package uses {@code history} and none of the product's code.
 */
package com.tidewell.tideq.harness.check;
