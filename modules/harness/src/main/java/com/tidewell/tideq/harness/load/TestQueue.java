package com.tidewell.tideq.harness.load;

import com.tidewell.tideq.harness.history.Event;

/** A queue that the harness created, and on which every call is recorded. */
public record TestQueue(Event.Queue declared, Admin.Tenant tenant, String url) {
  public int id() {
    return declared.queue();
  }

  String arn() {
    return tenant.arnOf(name());
  }

  public String name() {
    return declared.name();
  }
}
