package com.tidewell.tideq.gateway.wire;

/** Every error that a client can see, with its names in the two protocols and its status. */
public enum SqsError {
  QUEUE_DOES_NOT_EXIST(400, "QueueDoesNotExist", "AWS.SimpleQueueService.NonExistentQueue"),
  QUEUE_NAME_EXISTS(400, "QueueNameExists", "QueueAlreadyExists"),
  QUEUE_DELETED_RECENTLY(
      400, "QueueDeletedRecently", "AWS.SimpleQueueService.QueueDeletedRecently"),
  PURGE_IN_PROGRESS(403, "PurgeQueueInProgress", "AWS.SimpleQueueService.PurgeQueueInProgress"),
  EMPTY_BATCH(400, "EmptyBatchRequest", "AWS.SimpleQueueService.EmptyBatchRequest"),
  TOO_MANY_ENTRIES(
      400, "TooManyEntriesInBatchRequest", "AWS.SimpleQueueService.TooManyEntriesInBatchRequest"),
  ENTRY_IDS_NOT_DISTINCT(
      400, "BatchEntryIdsNotDistinct", "AWS.SimpleQueueService.BatchEntryIdsNotDistinct"),
  INVALID_ENTRY_ID(400, "InvalidBatchEntryId", "AWS.SimpleQueueService.InvalidBatchEntryId"),
  BATCH_TOO_LONG(400, "BatchRequestTooLong", "AWS.SimpleQueueService.BatchRequestTooLong"),
  INVALID_RECEIPT(404, "ReceiptHandleIsInvalid"),
  INVALID_MESSAGE_CONTENTS(400, "InvalidMessageContents"),
  INVALID_ATTRIBUTE_NAME(400, "InvalidAttributeName"),
  INVALID_ATTRIBUTE_VALUE(400, "InvalidAttributeValue"),
  OVER_LIMIT(403, "OverLimit"),
  THROTTLED(403, "RequestThrottled"),
  /** The same from SNS and STS. Some SDKs know the code above only from SQS. */
  THROTTLING(400, "com.amazon.coral.availability#ThrottlingException", "Throttling"),
  /** For a request with an ID, whose earlier copy or attempt may have taken effect. */
  THROTTLED_RETRY(503, "RequestThrottled"),
  THROTTLING_RETRY(503, "com.amazon.coral.availability#ThrottlingException", "Throttling"),
  RESOURCE_NOT_FOUND(404, "ResourceNotFoundException"),
  INVALID_ADDRESS(404, "InvalidAddress"),
  KMS_NOT_FOUND(400, "KmsNotFound", "KMS.NotFoundException"),
  KMS_INVALID_STATE(400, "KmsInvalidState", "KMS.InvalidStateException"),
  TENANT_EXISTS(400, "TenantExists"),
  NO_SUCH_TENANT(400, "NoSuchTenant"),
  REJECTED(400, "Rejected"),
  MESSAGE_CHANGED(400, "MessageChanged"),

  INVALID_PARAMETER(
      400, "com.amazon.coral.service#InvalidParameterValueException", "InvalidParameterValue"),
  REQUEST_TOO_LARGE(
      413, "com.amazon.coral.service#InvalidParameterValueException", "InvalidParameterValue"),
  MISSING_PARAMETER(
      400, "com.amazon.coral.service#MissingRequiredParameterException", "MissingParameter"),
  MALFORMED_REQUEST(400, "com.amazon.coral.service#SerializationException", "MalformedInput"),
  REQUEST_TIMEOUT(408, "com.amazon.coral.service#RequestTimeout", "RequestTimeout"),
  INVALID_ACTION(400, "com.amazon.coral.service#InvalidAction", "InvalidAction"),
  MISSING_SIGNATURE(
      403, "com.amazon.coral.service#MissingAuthenticationToken", "MissingAuthenticationToken"),
  INCOMPLETE_SIGNATURE(400, "com.amazon.coral.service#IncompleteSignature", "IncompleteSignature"),
  UNKNOWN_KEY(403, "com.amazon.coral.service#InvalidClientTokenId", "InvalidClientTokenId"),
  EXPIRED_TOKEN(403, "com.amazon.coral.service#ExpiredTokenException", "ExpiredToken"),
  WRONG_SIGNATURE(403, "com.amazon.coral.service#SignatureDoesNotMatch", "SignatureDoesNotMatch"),
  ACCESS_DENIED(403, "com.amazon.coral.service#AccessDenied", "AccessDenied"),
  INTERNAL_FAILURE(500, "com.amazon.coral.service#InternalFailure", "InternalFailure"),
  UNAVAILABLE(503, "com.amazon.coral.service#ServiceUnavailable", "ServiceUnavailable"),
  IAM_NO_SUCH_ENTITY(404, "com.amazonaws.iam#NoSuchEntityException", "NoSuchEntity"),
  IAM_LIMIT_EXCEEDED(409, "com.amazonaws.iam#LimitExceededException", "LimitExceeded"),
  STS_INVALID_TOKEN(400, "com.amazonaws.sts#InvalidIdentityTokenException", "InvalidIdentityToken"),
  STS_EXPIRED_TOKEN(400, "com.amazonaws.sts#ExpiredTokenException", "ExpiredTokenException"),
  STS_ISSUER_UNREACHABLE(
      400, "com.amazonaws.sts#IDPCommunicationErrorException", "IDPCommunicationError"),
  STS_REJECTED_CLAIM(403, "com.amazonaws.sts#IDPRejectedClaimException", "IDPRejectedClaim"),

  INVALID_COMBINATION(
      400,
      "com.amazonaws.cloudwatch#InvalidParameterCombinationException",
      "InvalidParameterCombination"),
  INVALID_NEXT_TOKEN(400, "com.amazonaws.cloudwatch#InvalidNextToken", "InvalidNextToken"),

  SNS_NOT_FOUND(404, "com.amazonaws.sns#NotFound", "NotFound"),
  SNS_RESOURCE_NOT_FOUND(404, "com.amazonaws.sns#ResourceNotFound", "ResourceNotFound"),
  SNS_AUTHORIZATION(403, "com.amazonaws.sns#AuthorizationError", "AuthorizationError"),
  SNS_INVALID_PARAMETER(400, "com.amazonaws.sns#InvalidParameter", "InvalidParameter"),
  SNS_INVALID_VALUE(400, "com.amazonaws.sns#InvalidParameterValue", "ParameterValueInvalid"),
  SNS_INVALID_STATE(400, "com.amazonaws.sns#InvalidState", "InvalidState"),
  SNS_EMPTY_BATCH(400, "com.amazonaws.sns#EmptyBatchRequest", "EmptyBatchRequest"),
  SNS_TOO_MANY_ENTRIES(
      400, "com.amazonaws.sns#TooManyEntriesInBatchRequest", "TooManyEntriesInBatchRequest"),
  SNS_ENTRY_IDS_NOT_DISTINCT(
      400, "com.amazonaws.sns#BatchEntryIdsNotDistinct", "BatchEntryIdsNotDistinct"),
  SNS_INVALID_ENTRY_ID(400, "com.amazonaws.sns#InvalidBatchEntryId", "InvalidBatchEntryId"),
  SNS_BATCH_TOO_LONG(400, "com.amazonaws.sns#BatchRequestTooLong", "BatchRequestTooLong"),
  SNS_TOPIC_LIMIT(403, "com.amazonaws.sns#TopicLimitExceeded", "TopicLimitExceeded"),
  SNS_SUBSCRIPTION_LIMIT(
      403, "com.amazonaws.sns#SubscriptionLimitExceeded", "SubscriptionLimitExceeded"),
  SNS_FILTER_LIMIT(403, "com.amazonaws.sns#FilterPolicyLimitExceeded", "FilterPolicyLimitExceeded");

  private final int status;
  private final String type;
  private final String code;

  SqsError(int status, String shape) {
    this(status, shape, shape);
  }

  /** A shape with no namespace is in that of SQS. */
  SqsError(int status, String shape, String code) {
    this.status = status;
    this.type = shape.contains("#") ? shape : "com.amazonaws.sqs#" + shape;
    this.code = code;
  }

  public SqsException because(String message) {
    return new SqsException(this, message);
  }

  /** The Query code, which JSON answers carry in a header. */
  public String code() {
    return code;
  }

  public boolean isSendersFault() {
    return status < 500;
  }

  /** Whether the answer tells its client when to try again. */
  public boolean asksForAPause() {
    return this == UNAVAILABLE
        || this == THROTTLED
        || this == THROTTLING
        || this == THROTTLED_RETRY
        || this == THROTTLING_RETRY;
  }

  public int status() {
    return status;
  }

  String type() {
    return type;
  }

  public String fault() {
    return isSendersFault() ? "Sender" : "Receiver";
  }
}
