package com.tidewell.tideq.bench;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the API counts in the queues of an earlier run's tenants, to compare across a fault.
 *
 * @param messages in any state, by the path of the queue's URL
 */
record CountReport(SortedMap<String, Long> messages) implements Report {
  private static final int PAGE_SIZE = 1_000;

  private record Page(Credentials tenant, Map<String, ?> members) {
    Call call() {
      var request = new HashMap<String, Object>(members);
      request.put("MaxResults", PAGE_SIZE);
      return new Call(tenant, Actions.sqs("ListQueues"), Json.MAPPER.writeValueAsBytes(request));
    }
  }

  /** It creates and changes nothing. */
  static CountReport take(Session session) throws IOException {
    var tenants = new Tenants(session).existing();
    if (tenants.isEmpty())
      throw new BenchException(
          "nothing to count: give the --name, --part and --keys-dir of an earlier run");
    var queues = new ArrayList<BenchQueue>();
    var pages = tenants.stream().map(tenant -> new Page(tenant, Map.of())).toList();
    while (!pages.isEmpty()) pages = list(session, pages, queues);
    long[] counts = Queues.count(session, queues.toArray(BenchQueue[]::new));
    var messages = new TreeMap<String, Long>();
    for (int i = 0; i < counts.length; i++)
      messages.put(URI.create(queues.get(i).url()).getPath(), counts[i]);
    session.say(
        "%,d messages in %,d queues"
            .formatted(messages.values().stream().mapToLong(Long::longValue).sum(), counts.length));
    return new CountReport(messages);
  }

  /** Returns the pages that follow. */
  private static List<Page> list(Session session, List<Page> pages, List<BenchQueue> queues) {
    var next = new ArrayList<Page>();
    session.callAll(
        pages.size(),
        i -> pages.get(i).call(),
        (answer, i) -> {
          var tenant = pages.get(i).tenant;
          for (var listed : answer.path("QueueUrls")) {
            String url = listed.asString();
            queues.add(new BenchQueue(tenant, url.substring(url.lastIndexOf('/') + 1), url));
          }
          if (answer.has("NextToken"))
            next.add(new Page(tenant, Map.of("NextToken", answer.path("NextToken"))));
        });
    return next;
  }

  @Override
  public List<String> lines() {
    return messages.entrySet().stream().map(each -> each.getKey() + " " + each.getValue()).toList();
  }

  @Override
  public boolean passed() {
    return true;
  }
}
