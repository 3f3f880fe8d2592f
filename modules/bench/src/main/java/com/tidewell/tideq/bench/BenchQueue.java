package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import java.util.HashMap;
import java.util.Map;

/** A queue that exists, with its tenant's key. */
record BenchQueue(Credentials tenant, String name, String url) {
  String arn() {
    String base = url.substring(0, url.lastIndexOf('/'));
    return "arn:aws:sqs:us-east-1:" + base.substring(base.lastIndexOf('/') + 1) + ":" + name;
  }

  /** A call on this queue, for use off the hot path. */
  Call call(String action, Map<String, ?> parameters) {
    var members = new HashMap<String, Object>(parameters);
    members.put("QueueUrl", url);
    return new Call(tenant, Actions.sqs(action), Json.MAPPER.writeValueAsBytes(members));
  }
}
