package com.tidewell.tideq.server.cli;

import com.tidewell.tideq.api.BackupPage;
import com.tidewell.tideq.api.Backups;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.gateway.tenancy.Vault;
import com.tidewell.tideq.server.UserException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A backup's page without its largest entry, which a smaller cluster may be unable to hold. */
record TrimmedPage(String rest, BackupPage.SavedQueue leftOut) {
  /** All three texts are in Base64. */
  static TrimmedPage of(String sealed, String vaultKey) {
    var vault = Vault.withKey(Bytes.wrap(Base64.getDecoder().decode(vaultKey)));
    var page = vault.openBackup(Bytes.wrap(Base64.getDecoder().decode(sealed)), vault);
    if (page == null || page.queues().isEmpty()) throw new UserException("the backup is damaged.");
    var queues = new ArrayList<>(page.queues());
    var largest =
        Collections.max(
            queues, Comparator.comparingLong(saved -> saved.queue().settings().storedBytes()));
    queues.remove(largest);
    var rest = vault.sealBackup(page.withQueues(queues));
    return new TrimmedPage(Base64.getEncoder().encodeToString(rest.toArray()), largest);
  }

  /**
   * Makes the answer for the rest one for the whole page. A null tenant or stage stands for all.
   */
  JsonNode complete(JsonNode answer, @Nullable Object tenant, @Nullable Object stage) {
    var whole = answer.asObject().put("entries", answer.path("entries").asLong() + 1);
    if ((tenant == null || tenant.equals(leftOut.tenant())) && (stage == null || stage.equals(0))) {
      whole
          .withArray("outcomes")
          .addObject()
          .put("tenant", leftOut.tenant())
          .put("queue", leftOut.queue().name())
          .put("result", Backups.Result.NOT_RESTORED.name())
          .put("remark", "It is too large for this cluster. Raise memoryMb on every node.");
    }
    return whole;
  }
}
