package com.tidewell.tideq.gateway.actions.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.gateway.policy.AccessRequest;
import com.tidewell.tideq.gateway.settings.Policy;
import com.tidewell.tideq.gateway.settings.SettingsEditor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreScreenTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          KmsMasterKeyId | alias/pay
          Policy | {'Statement':{'Effect':'Deny','Principal':'*','Action':'sqs:PurgeQueue'}}
          Policy | {'Statement':{'Effect':'Deny','Principal':'*','Action':'*','Resource':'arn:aws:sqs:${r}:*:*'}}
          """)
  void aKeyAndADenialAreKept(String name, String value) {
    var queue = queue("jobs", name, value);

    assertThat(admit(queue).settings()).isEqualTo(queue.settings());
  }

  @Test
  void anAliasWithNoKeyIsNamed() {
    assertThat(admit(queue("jobs", "KmsMasterKeyId", "alias/pay")).remark()).contains("alias/pay");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | 'ArnLike':{'aws:SourceArn':'arn:aws:sns:*:000000000007:*'}
          true  | 'ArnLike':{'aws:SourceArn':'arn:aws:sns:*:*:a'},'StringEquals':{'aws:SourceAccount':'000000000007'}
          false | 'ArnLike':{'aws:SourceArn':'arn:aws:sns:*:*:a'}
          false | 'StringNotEquals':{'aws:SourceAccount':'000000000007'}
          false | 'Bool':{'aws:SecureTransport':'true'}
          """)
  void aGrantToTopicsStaysOnlyIfAllAreTheOwners(boolean stays, String conditions) {
    String policy =
        "{'Statement':{'Effect':'Allow','Principal':{'Service':'sns.amazonaws.com'},'Action':'*','Condition':{"
            + conditions
            + "}}}";

    var restored = admit(queue("jobs", "Policy", policy));

    assertThat(restored.settings().documents().containsKey("Policy")).isEqualTo(stays);
    assertThat(restored.remark().isEmpty()).isEqualTo(stays);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'Principal':'*','Condition':{'ArnEquals':{'aws:SourceArn':['arn:aws:sns:r:000000000008:a','arn:aws:sns:r:000000000009:a']}}",
        "'Principal':{'AWS':'*'},'Condition':{'StringEquals':{'aws:SourceOwner':['000000000009','000000000008','000000000007']}}",
        "'Principal':{'Service':'sns.amazonaws.com'},'Condition':{'ArnLike':{'aws:SourceArn':'arn:aws:sns:*:*:a'},'StringEquals':{'aws:SourceAccount':['000000000007','000000000008','000000000009']}}",
        "'Principal':{'AWS':'000000000009','Service':'sns.amazonaws.com'},'Condition':{'StringEqualsIfExists':{'aws:SourceAccount':'000000000008'}}"
      })
  void aGrantToTopicsLosesOnlyThoseThatAreBarred(String grant) {
    var queue =
        queue("jobs", "Policy", "{'Statement':{'Effect':'Allow','Action':'*'," + grant + "}}");

    var restored = inANewCluster().admit(queue, Map.of());

    assertThat(partnersLetIn(restored)).containsExactly("000000000008");
    assertThat(restored.settings().documents().get("Policy")).doesNotContain("000000000009");
    assertThat(partnersLetIn(admit(queue))).isEmpty();
    assertThat(admit(queue).remark()).contains("000000000008, 000000000009 are left out");
  }

  @Test
  void aNewClusterKeepsAWildcardUnlessAnActivePartnerMatchesIt() {
    var queue =
        queue(
            "jobs",
            "Policy",
            "{'Statement':{'Effect':'Allow','Action':'*','Principal':{'Service':'sns.amazonaws.com'}}}");
    var partner = new Tenant("partner", 8);

    assertThat(
            inANewCluster()
                .admit(queue, Map.of(8L, partner.with(Tenant.State.SUSPENDED)))
                .settings())
        .isEqualTo(queue.settings());
    assertThat(partnersLetIn(inANewCluster().admit(queue, Map.of(8L, partner)))).isEmpty();
  }

  @Test
  void aRepeatAddsAGrantOnlyOnTheOperatorsWordThoughThePartnerIsNowSuspended() {
    var queue =
        queue(
            "jobs",
            "Policy",
            "{'Statement':{'Effect':'Allow','Action':'*','Principal':{'AWS':'000000000008'}}}");
    var partner = new Tenant("partner", 8);
    var plain = inANewCluster();
    var restored = plain.admit(queue, Map.of(8L, partner)).settings();
    var holders = Map.of(8L, partner.with(Tenant.State.SUSPENDED));

    assertThat(plain.readmit(queue, restored, holders)).isEmpty();
    var keeping = new RestoreScreen(plain.hasKey(), plain.formerHolders(), false);
    assertThat(keeping.readmit(queue, restored, holders)).isPresent();
  }

  private static RestoreScreen inANewCluster() {
    return new RestoreScreen(_ -> false, Map.of("000000000008", "partner"), true);
  }

  private static Stream<String> partnersLetIn(Backups.Screened restored) {
    return Stream.of("000000000008", "000000000009", "000000000010")
        .filter(id ->
            Policy.of(restored.settings())
                .permits(AccessRequest.byTopic("arn:aws:sns:r:" + id + ":a", "SendMessage"), 7));
  }

  private static Backups.Screened admit(Queue queue) {
    return new RestoreScreen(_ -> false, null, false).admit(queue, Map.of());
  }

  private static Queue queue(String name, String document, String text) {
    var settings =
        SettingsEditor.defaults(false)
            .with(draft -> draft.documents.put(document, text.replace('\'', '"')));
    return new Queue(1, 7, name, 1, List.of(new Part(0, 64)), List.of(), settings, 0, 0);
  }
}
