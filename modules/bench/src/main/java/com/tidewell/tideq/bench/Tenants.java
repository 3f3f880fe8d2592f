package com.tidewell.tideq.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.Credentials;
import com.tidewell.tideq.client.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;

/**
 * The benchmark's own tenants. The server shows a secret only once, so their keys are kept in a
 * private file, one for each cluster, name and part, and later runs reuse them.
 */
final class Tenants {
  private record Key(String accessKey, String secretKey) {
    Credentials credentials() {
      return new Credentials(accessKey, secretKey);
    }
  }

  private final Session session;
  private final Credentials admin;
  private final Path file;
  private final Map<Integer, Key> keys = new TreeMap<>();
  private final Set<Integer> reused;

  Tenants(Session session) throws IOException {
    this.session = session;
    admin = session.cluster.admin();
    var options = session.options;
    // A digest tells clusters apart without putting the secret in a file name.
    var clusterId = UUID.nameUUIDFromBytes(admin.secretKey().getBytes(UTF_8));
    file =
        options.keysDir.resolve(
            "%s-%dof%d-%s.json"
                .formatted(
                    options.sharesQueue() ? sharedName() : options.name(),
                    options.part.number(),
                    options.part.count(),
                    clusterId));
    if (Files.exists(file)) {
      keys.putAll(Json.MAPPER.readValue(file, new TypeReference<Map<Integer, Key>>() {}));
      forgetUnknownKeys();
      if (!keys.isEmpty()) session.say("reusing the tenants in " + file);
    }
    reused = Set.copyOf(keys.keySet());
  }

  /** Whether an earlier run may have left messages with this tenant. */
  boolean isReused(int tenant) {
    return reused.contains(tenant);
  }

  List<Credentials> existing() {
    return keys.values().stream().map(Key::credentials).toList();
  }

  /** Returns the keys of the tenants wanted, and creates those that are missing. */
  Map<Integer, Credentials> obtain(Set<Integer> wanted) throws IOException {
    while (!keys.keySet().containsAll(wanted)) {
      if (session.options.sharesQueue()) joinShared();
      else create(wanted.stream().filter(tenant -> !keys.containsKey(tenant)).toList());
      save();
    }
    var credentials = new HashMap<Integer, Credentials>();
    keys.forEach((tenant, key) -> credentials.put(tenant, key.credentials()));
    return credentials;
  }

  /** The cluster's data may have been wiped since, or a tenant removed. */
  private void forgetUnknownKeys() {
    var cached = List.copyOf(keys.values());
    var unknown = new HashSet<Key>();
    byte[] request = Json.MAPPER.writeValueAsBytes(Map.of("MaxResults", 1));
    session.tryAll(
        cached.size(),
        i -> new Call(cached.get(i).credentials(), Actions.sqs("ListQueues"), request),
        (answer, i) -> {
          if (answer.errorCode().equals("InvalidClientTokenId")) unknown.add(cached.get(i));
        });
    keys.values().removeAll(unknown);
  }

  /** A tenant whose answer was lost refuses the retry. The next round makes it under a new name. */
  private void create(List<Integer> tenants) {
    String prefix =
        "%s-%08x-".formatted(session.options.name(), ThreadLocalRandom.current().nextInt());
    IntFunction<Call> calls = i -> adminCall("CreateTenant", "name", prefix + tenants.get(i));
    session.tryAll(
        tenants.size(),
        calls,
        Tenants::asNewCall,
        (answer, i) -> {
          if (answer.isSuccess()) {
            keys.put(tenants.get(i), keyIn(answer.json()));
          } else if (!answer.errorCode().equals("TenantExists")) {
            session.troubles.abandon(calls.apply(i), answer);
          }
        });
  }

  /** Whichever part comes first creates the tenant, and each gets a key of its own. */
  private void joinShared() {
    var create = adminCall("CreateTenant", "name", sharedName());
    session.tryAll(
        1,
        _ -> create,
        Tenants::asNewCall,
        (answer, _) -> {
          if (!answer.isSuccess() && !answer.errorCode().equals("TenantExists"))
            session.troubles.abandon(create, answer);
        });
    session.callAll(
        1,
        _ -> adminCall("CreateKey", "tenant", sharedName()),
        (key, _) -> keys.put(0, keyIn(key)));
  }

  /** A marked retry is never told TenantExists: it gets 503 in place of any refusal. */
  private static Call asNewCall(Call creation) {
    return creation.withInvocation(Invocation.first());
  }

  private String sharedName() {
    return session.options.name() + "-shared";
  }

  private Call adminCall(String action, String member, String value) {
    return new Call(
        admin, Actions.admin(action), Json.MAPPER.writeValueAsBytes(Map.of(member, value)));
  }

  private static Key keyIn(JsonNode issued) {
    return new Key(
        issued.required("accessKey").asString(), issued.required("secretKey").asString());
  }

  private void save() throws IOException {
    // A temporary file is readable by its owner alone.
    Path draft =
        Files.createTempFile(Files.createDirectories(session.options.keysDir), "keys", ".tmp");
    Files.write(draft, Json.MAPPER.writeValueAsBytes(keys));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
