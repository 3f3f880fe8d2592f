package com.tidewell.tideq.gateway.auth;

/**
 * What a request says about its own signature.
 *
 * @param scope {@code date/region/sqs/aws4_request}
 * @param timestamp as it was signed, such as {@code 20270105T132613Z}
 */
public record Signature(
    String keyId,
    String scope,
    String region,
    String signedHeaders,
    String hex,
    String timestamp,
    long signedSeconds) {}
