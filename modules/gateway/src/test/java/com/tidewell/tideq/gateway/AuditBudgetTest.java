package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.FakeCatalog.TENANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.AccessKey;
import com.tidewell.tideq.api.Scope;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuditBudgetTest {
  private static final AccessKey SENDER = new AccessKey("SENDER", "secret", TENANT.account());
  private static final String JOBS = "{'QueueUrl':'jobs'}";

  /** Its two lines take about 96 KB. */
  private static final String PADDED =
      "{'QueueUrl':'jobs','Label':'x','Actions':['" + "\u007f".repeat(8_000) + "']}";

  private final TestNode node = new TestNode();

  @BeforeEach
  void createQueue() {
    node.call("CreateQueue", "{'QueueName':'jobs'}");
  }

  @Test
  void aTenantThatHasFilledItsPartOfTheLogGetsNoAuditedCallUntilItHasWaited() {
    assertThat(callsUntilThrottled(TENANT)).isBetween(600, 700);

    assertThat(node.call("DeleteQueue", JOBS).code()).contains("Throttl");
    assertThat(node.call("SendMessage", "{'QueueUrl':'jobs','MessageBody':'x'}").code()).isEmpty();

    node.loop.runFor(60_000);
    assertThat(callsUntilThrottled(TENANT)).isBetween(9, 11);
    node.loop.runFor(7_000);
    assertThat(node.call("DeleteQueue", JOBS).code()).isEmpty();
  }

  @Test
  void aKeyThatIsDeniedCannotSpendWhatTheManagingKeysHave() {
    node.tenants.put(SENDER, new Scope(List.of(Scope.Right.SEND), ""));

    assertThat(callsUntilThrottled(SENDER)).isBetween(600, 700);

    assertThat(node.call("DeleteQueue", JOBS).code()).isEmpty();
  }

  private int callsUntilThrottled(AccessKey key) {
    String request = node.request(key, "AmazonSQS.AddPermission", PADDED);
    int calls = 0;
    while (calls < 1_000 && !node.exchange(request).code().contains("Throttl")) calls++;
    return calls;
  }
}
