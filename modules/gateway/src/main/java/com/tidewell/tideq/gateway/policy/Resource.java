package com.tidewell.tideq.gateway.policy;

import java.util.List;

/**
 * What a policy is set on.
 *
 * @param service what its actions' names start with, before the colon
 * @param actions all that a policy can deny
 * @param shareable those that it can also grant to others than the owner
 */
public record Resource(String arn, String service, List<String> actions, List<String> shareable) {}
