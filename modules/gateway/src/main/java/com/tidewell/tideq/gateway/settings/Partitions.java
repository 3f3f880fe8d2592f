package com.tidewell.tideq.gateway.settings;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/** AWS's partitions, whose names follow {@code arn:}. Tools work an ARN out from its region. */
public final class Partitions {
  private static final Map<String, String> BY_REGION_PREFIX =
      ImmutableMap.of(
          "cn-", "aws-cn",
          "us-gov-", "aws-us-gov",
          "eusc-", "aws-eusc",
          "us-iso-", "aws-iso",
          "us-isob-", "aws-iso-b",
          "eu-isoe-", "aws-iso-e",
          "us-isof-", "aws-iso-f");

  private Partitions() {}

  public static String of(String region) {
    for (var partition : BY_REGION_PREFIX.entrySet()) {
      if (region.startsWith(partition.getKey())) return partition.getValue();
    }
    return "aws";
  }
}
