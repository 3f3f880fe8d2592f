package com.tidewell.tideq.backup;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.cluster.catalog.Tables;

/** The changes that end someone's access, which a restore from an earlier cut would undo. */
final class Revocations {
  /** The listener runs on the home loop. */
  static void listen(Tables tables, Runnable listener) {
    tables.keys.listen((_, before, after) -> {
      if (before != null && (after == null || after.endSeconds() < before.endSeconds()))
        listener.run();
    });
    // Even a new one may, since the first ends the founding key.
    tables.adminKeys.listen((_, _, _) -> listener.run());
    tables.accounts.listen((_, before, after) -> {
      if (before != null
          && after != null
          && after.state() != before.state()
          && after.state() != Tenant.State.ACTIVE) listener.run();
    });
  }

  private Revocations() {}
}
