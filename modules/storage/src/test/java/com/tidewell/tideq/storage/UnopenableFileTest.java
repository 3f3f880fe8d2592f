package com.tidewell.tideq.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.disk.UnreadableException;
import com.tidewell.tideq.storage.Storage.Condition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that cannot be opened is damage, as one that cannot be read is. */
class UnopenableFileTest {
  private final TestNode node = TestNode.started(1);

  @ParameterizedTest(name = "cold: {0}")
  @ValueSource(booleans = {true, false})
  void readFailsAndTheNodeRunsOn(boolean isCold) {
    var place = retain(isCold);
    node.cutPowerAndStart();

    node.disk.setOpensFail(place.file(), true);

    assertThat(node.read(1, place)).isNull();
    assertThat(node.group(1).damagedFiles()).hasSize(1);
    node.disk.setOpensFail(place.file(), false);
    assertThat(node.read(1, place)).isNotNull();
  }

  @ParameterizedTest(name = "cold: {0}")
  @ValueSource(booleans = {true, false})
  void startNoticesItAndItGoesWithItsLastRecord(boolean isCold) {
    var place = retain(isCold);
    node.disk.setOpensFail(place.file(), true);

    node.cutPowerAndStart();

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
    assertThat(node.group(1).damagedFiles()).hasSize(1);
    node.group(1).release(place);
    node.churn(1, 100_000);
    node.checkpoint(1);
    assertThat(node.disk.files("log")).doesNotContain(place.file());
    assertThat(node.storage.stats().damagedSegments()).isZero();
  }

  @Test
  void spareIsNotUsed() {
    node.churn(1, 300_000);
    node.checkpoint(1);
    node.process.kill();
    var spares = new ArrayList<>(node.disk.files("log"));
    spares.addAll(node.disk.files(Reserve.DIRECTORY));
    spares.removeIf(name -> !name.endsWith(".spare") && !name.contains("/log-"));
    assertThat(spares).isNotEmpty();
    spares.forEach(name -> node.disk.setOpensFail(name, true));

    node.start();
    node.churn(1, 300_000);

    assertThat(node.storage.condition()).isEqualTo(Condition.SOUND);
  }

  @Test
  void endOfTheLogIsGivenUpOnlyOncePeersAgree() {
    var last = node.commit(1, "a");
    node.disk.setOpensFail(last.file(), true);

    assertThatThrownBy(node::start).isInstanceOf(UnreadableException.class);
    node.storage = NodeStorage.open(node.mount(), StorageSettings.tiny(), FailedReads.ARE_DAMAGE);

    assertThat(node.storage.condition()).isEqualTo(Condition.DAMAGED);
    node.commit(1, "later");
    node.churn(1, 100_000);
    node.checkpoint(1);
    node.cutPowerAndStart();
  }

  private Location retain(boolean isCold) {
    List<Location> places =
        isCold
            ? node.simulation.await(done -> node.group(1).copy(List.of(Bytes.utf8("body")), done))
            : List.of(node.commit(1, "body"));
    var place = places.getFirst();
    node.group(1).retain(place);
    node.churn(1, 100_000);
    node.checkpoint(1);
    assertThat(place.isCold()).isEqualTo(isCold);
    return place;
  }
}
