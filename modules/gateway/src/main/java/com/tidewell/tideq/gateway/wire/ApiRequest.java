package com.tidewell.tideq.gateway.wire;

/**
 * A parsed request.
 *
 * @param service {@link #SQS} or {@link #ADMIN}, unless the client has made one up
 */
public record ApiRequest(String service, String action, Params params) {
  public static final String SQS = "AmazonSQS";
  public static final String ADMIN = "TideqAdmin";
}
