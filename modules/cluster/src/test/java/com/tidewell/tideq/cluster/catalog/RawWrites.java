package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.api.Tenant;
import com.tidewell.tideq.base.Encodable;
import java.util.List;
import java.util.stream.LongStream;

/** Entries for the catalog's log that no call would put there in that order. */
public final class RawWrites {
  private RawWrites() {}

  /** Each changes the tenant's row if it meets the catalog at its own revision, or before. */
  public static List<Encodable> of(Tenant tenant, long fromRevision, int count) {
    var edits = List.of(new Tables().accounts.put(tenant.account(), tenant));
    return LongStream.range(fromRevision, fromRevision + count)
        .<Encodable>mapToObj(asOf -> new Command.Write(asOf, edits, Allowance.UNLIMITED))
        .toList();
  }
}
