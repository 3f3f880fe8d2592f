package com.tidewell.tideq.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.encryption.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MasterKeyFileTest {
  private final Keyring keyring = new Keyring(Bytes.utf8("a secret for tests"));

  @TempDir private Path dir;

  @Test
  void aFileThatIsHalfWrittenOrWrongTakesNoKeyAway() throws IOException {
    var path = dir.resolve("keys");
    var file = new MasterKeyFile(path);
    int id = file.addNew("alias/pay").id();
    file.load(keyring);
    file.look(keyring);
    String whole = Files.readString(path);

    Files.writeString(path, "");
    file.look(keyring);
    Files.writeString(path, whole.substring(0, 30));
    file.look(keyring);
    file.look(keyring);
    assertThat(keyring.withId(id)).isNotNull();

    Files.delete(path);
    file.look(keyring);
    file.look(keyring);
    assertThat(keyring.withId(id)).isNull();
  }

  @Test
  void aWrongLineIsNamedAndNotQuoted() throws IOException {
    var path = Files.writeString(dir.resolve("keys"), "# keys\nalias/pay hunter2\n");

    assertThatThrownBy(() -> new MasterKeyFile(path).load(keyring))
        .hasMessageContaining("line 2")
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void aCopyKeepsTheKeysThatItHad() throws IOException {
    var source = new MasterKeyFile(dir.resolve("source"));
    var copy = new MasterKeyFile(dir.resolve("copy"));
    var _ = source.addNew("alias/one");
    var _ = copy.addNew("alias/two");

    copy.addAllOf(source);
    copy.addAllOf(source);

    copy.load(keyring);
    assertThat(keyring.keys()).hasSize(3);
  }
}
