package com.tidewell.tideq.gateway;

/** The bodies and headers of calls on the queue "jobs", as stock clients send them. */
final class SdkRequests {
  static final String JOBS = "{'QueueUrl':'jobs'}";
  static final String SEND = "{'QueueUrl':'jobs','MessageBody':'hello'}";
  static final String BOTO = "Boto3/1.43.107 md/Botocore#1.43.107 ua/2.1 lang/python";
  static final String CPP = "aws-sdk-cpp/1.11.833 ua/2.1 api/SQS lang/c++";
  static final String RUBY = "aws-sdk-ruby3/3.211.0 ua/2.1 api/sqs lang/ruby";
  static final String NEW_RUBY = "aws-sdk-ruby3/3.251.0 ua/2.1 api/sqs lang/ruby#3.4.1";
  static final String DOTNET = "aws-sdk-dotnet-coreclr/4.0.4 ua/2.1 api/SQS";
  static final String PHP = "aws-sdk-php/3.391.1 ua/2.1 lang/php#8.2.37 GuzzleHttp/7";
  static final String KOTLIN = "aws-sdk-kotlin/1.6.62 ua/2.1 api/sqs#1.6.62 lang/kotlin";
  static final String BOTO_2021 = "Boto3/1.17.0 Python/3.8 Botocore/1.20.0";
  static final String[] NO_ID = {};

  private SdkRequests() {}

  static String[] attempt(String agent, int number) {
    return new String[] {
      "User-Agent",
      agent,
      "amz-sdk-invocation-id",
      "id-1",
      "amz-sdk-request",
      "attempt=" + number + "; max=3"
    };
  }
}
