package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.client.Invocation;
import com.tidewell.tideq.client.Outcome;
import java.util.function.BiFunction;

/** The kinds of client in docs/apps/retries.md, by what a node can make of their invocation IDs. */
public enum Sdk {
  UNIQUE_ID("Boto3/1.35.0 md/Botocore#1.35.0 Botocore/1.35.0"),
  DOUBTFUL_ID("aws-sdk-cpp/1.11.400"),
  NO_ID("aws-sdk-go/1.55.5");

  final String userAgent;

  Sdk(String userAgent) {
    this.userAgent = userAgent;
  }

  /**
   * Makes an attempt. Under a doubtful ID, the retry of a stored send is refused for good. No ID is
   * shared here, so a further attempt says so, and gets the message's ID for the checks.
   */
  Outcome attempt(Invocation invocation, BiFunction<Sdk, Invocation, Attempt> sign) {
    var outcome = sign.apply(this, invocation).deliver().outcome();
    return this == DOUBTFUL_ID
            && outcome instanceof Outcome.Answered answer
            && answer.status() == 503
            && answer.errorMessage().startsWith("An equal message is stored")
        ? sign.apply(UNIQUE_ID, invocation.next()).deliver().outcome()
        : outcome;
  }
}
