package com.tidewell.tideq.gateway.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccessPolicyTest {
  private static final long OWNER = 111122223333L;
  private static final List<String> SEND = List.of("SendMessage");
  private static final Resource JOBS =
      new Resource("arn:aws:sqs::111122223333:jobs", "sqs", SEND, SEND);
  private static final AccessRequest DELIVERY =
      AccessRequest.byTopic("arn:aws:sns:eu-west-1:444455556666:orders", "SendMessage");

  @ParameterizedTest
  @CsvSource({
    "ArnEquals, aws:SourceArn, arn:aws:sns:us-east-1:444455556666:orders, true, false",
    "ArnEquals, aws:SourceArn, arn:aws:sns:eu-west-1:444455556666:Orders, false, false",
    "ArnLike, AWS:sourcearn, arn:aws:sns:*:444455556666:ord*, true, false",
    "ArnLike, aws:SourceArn, arn:aws:sns:*:111122223333:*, false, false",
    "StringEquals, aws:SourceArn, arn:aws:sns:eu-west-1:444455556666:*, false, false",
    "ArnNotLike, aws:SourceArn, arn:aws:sns:*:*:orders, false, true",
    "ArnLikeIfExists, aws:SourceArn, arn:aws:sns:*:*:other, false, true",
    "ForAllValues:ArnEquals, aws:SourceArn, arn:aws:sns:*:*:orders, true, true",
    "ForAnyValue:ArnNotEquals, aws:SourceArn, arn:aws:sns:*:*:other, true, false",
    "StringEquals, aws:SourceAccount, 444455556666, true, false",
    "StringNotEquals, AWS:SourceOwner, 444455556666, false, true",
    "Bool, aws:SecureTransport, false, false, true"
  })
  void conditionsHoldAsInIam(
      String operator, String key, String value, boolean forDelivery, boolean forPlainCall) {
    var policy =
        checked(
            "'Effect':'Deny','Principal':'*','Action':'*','Condition':{'%s':{'%s':['%s']}}"
                .formatted(operator, key, value));

    assertThat(policy.decide(DELIVERY) == AccessPolicy.Decision.DENY).isEqualTo(forDelivery);
    assertThat(policy.permits(AccessRequest.byAccount(OWNER, "SendMessage", false), OWNER))
        .isNotEqualTo(forPlainCall);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'*'", "{'Service':'sns.amazonaws.com'}"})
  void aGrantToATopicIsNoneToItsOwnersKeys(String principal) {
    var policy =
        checked(
            "'Effect':'Allow','Action':'sqs:SendMessage','Resource':'arn:aws:sqs:*:*:jo*','Principal':"
                + principal
                + ",'Condition':{'ArnLike':{'aws:SourceArn':'arn:aws:sns:*:444455556666:*'}}");

    assertThat(policy.permits(DELIVERY, OWNER)).isTrue();
    assertThat(AccessPolicy.NONE.permits(DELIVERY, OWNER)).isFalse();
    assertThat(policy.permits(AccessRequest.byAccount(444455556666L, "SendMessage", true), OWNER))
        .isFalse();
    assertThat(policy.grantsTo(444455556666L)).isFalse();
    assertThat(policy.favours(444455556666L)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Allow','Principal':'*','Action':'*'",
        "'Allow','Principal':'*','Action':'*','Condition':{'Bool':{'aws:SecureTransport':true}}",
        "'Allow','Principal':'*','Action':'*','Condition':{'ArnLikeIfExists':{'aws:SourceArn':'*'}}",
        "'Allow','Principal':{'Service':'s3.amazonaws.com'},'Action':'*'",
        "'Deny','Principal':{'AWS':'arn:aws:iam::111122223333:role/a'},'Action':'*'",
        "'Deny','Principal':'*','NotAction':'sqs:SendMessage'",
        "'Deny','Principal':'*','Action':'sqs:SendMesage'",
        "'Deny','Principal':'*','Action':'sns:*'",
        "'Deny','Principal':'*','Action':'*','Resource':'arn:aws:sqs:*:*:other'",
        "'Deny','Principal':'*','Action':'*','Condition':'none'",
        "'Deny','Principal':'*','Action':'*','Condition':{'IpAddress':{'aws:SourceIp':'::1'}}",
        "'Deny','Principal':'*','Action':'*','Condition':{'Bool':{'aws:ViaAWSService':'true'}}",
        "'Deny','Principal':'*','Action':'*','Condition':{'Bool':{'aws:SecureTransport':[]}}",
        "'Deny','Principal':'*','Action':'*','Condition':{'ArnLike':{'aws:SourceArn':'arn:*'}}",
        "'Deny','Principal':'*','Action':'*','Condition':{'ArnLike':{'aws:SourceArn':'arn:::::${a}'}}",
        "'deny','Principal':'*','Action':[['*']]"
      })
  void whatWouldNotBeEnforcedIsRefused(String rest) {
    assertThatThrownBy(() -> checked("'Effect':" + rest))
        .isInstanceOf(InvalidPolicyException.class);
  }

  @Test
  void aStoredPolicyThatCannotBeReadDeniesEverything() {
    assertThat(AccessPolicy.of("{\"Statement\":{\"Effect\":\"Perhaps\"}}").decide(DELIVERY))
        .isEqualTo(AccessPolicy.Decision.DENY);
  }

  @Test
  void wildcardsMatchAsARegularExpressionDoes() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      var name = new StringBuilder();
      for (int i = random.nextInt(260); i > 0; i--)
        name.append(random.nextInt(20) == 0 ? 'b' : 'a');
      var pattern = new StringBuilder(name);
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int at = random.nextInt(pattern.length() + 1);
        String put = List.of("*", "*", "?", "b", "é", "").get(random.nextInt(6));
        pattern.replace(at, at + random.nextInt(put.equals("*") ? 100 : 2), put);
      }
      String expression = pattern.toString().replace("*", ".*").replace('?', '.');

      assertThat(Glob.matches(pattern.toString(), name.toString()))
          .as("%s on %s", pattern, name)
          .isEqualTo(name.toString().matches(expression));
    }
  }

  private static AccessPolicy checked(String members) {
    String text = ("{'Statement':{" + members + "}}").replace('\'', '"');
    AccessPolicy.check(text, JOBS);
    return AccessPolicy.of(text);
  }
}
