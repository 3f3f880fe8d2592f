package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Outcome;

/** The kinds of client in docs/apps/retries.md, by what a node can make of their invocation IDs. */
public enum Sdk {
  UNIQUE_ID("Boto3/1.35.0 md/Botocore#1.35.0 Botocore/1.35.0"),
  DOUBTFUL_ID("aws-sdk-cpp/1.11.400"),
  NO_ID("aws-sdk-go/1.55.5");

  final String userAgent;

  Sdk(String userAgent) {
    this.userAgent = userAgent;
  }

  /** Whether it is the refusal that ends a stored send's retries under a doubtful ID. */
  static boolean saysStored(Outcome outcome) {
    return outcome instanceof Outcome.Answered answer
        && answer.status() == 503
        && answer.errorMessage().startsWith("An equal message is stored");
  }
}
