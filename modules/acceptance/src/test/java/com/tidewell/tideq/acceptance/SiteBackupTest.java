package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpServer;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import tools.jackson.databind.JsonNode;

@Timeout(400)
class SiteBackupTest {
  private static final int GROUPS = 4;

  @TempDir private Path dir;

  @Test
  void aSiteThatIsDestroyedUnderLoadComesBackFromS3AndTheOldOneStops() throws Exception {
    var sent = new ConcurrentHashMap<String, String>();
    Map<String, String> owed;
    SiteLoad load;
    Instant cut;
    try (var minio = new Minio(Files.createDirectory(dir.resolve("minio")));
        var old = DevCluster.start(3, "--shards", "3");
        var sqs = old.sdk(1).build();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String place = Minio.BUCKET + "/site";
      var start =
          List.of("backup", "start", "--to", place, "--endpoint", minio.endpoint(), "--every=1");
      var wrongKeys = new HashMap<>(Minio.KEYS);
      wrongKeys.put("AWS_SECRET_ACCESS_KEY", "mistyped");
      assertThat(run(old, wrongKeys, start).fails()).contains("SignatureDoesNotMatch");
      assertThat(run(old, Minio.KEYS, start).succeeds()).contains("A cut is stored");

      String url =
          sqs.createQueue(create ->
                  create
                      .queueName("orders.fifo")
                      .attributesWithStrings(Map.of("FifoQueue", "true")))
              .queueUrl();
      var sending = threads.submit(() -> sendUntilItFails(sqs, url, sent));
      load = new SiteLoad(old);
      try (load) {
        minio.kill();
        int before = sent.size();
        DevCluster.await(
            "the cluster serves on", List.of(sending), () -> sent.size() > before + 50);
        DevCluster.await(
            "status tells of the store", () -> old.admin("Status", Map.of()).has("backupProblem"));
        minio.start();
        old.kill(3);
        owed = Map.copyOf(sent);
        var owedAt = Instant.now();
        while (!newestCut(old).isAfter(owedAt)) assertThat(sending).isNotDone();
        assertThat(old.run("backup", "verify").succeeds()).contains("is whole");
        load.awaitEveryKind();
        old.restart(3);
        old.awaitReady(3);
        var random = ThreadLocalRandom.current();
        old.kill(random.nextInt(2, 4));
        Thread.sleep(random.nextInt(6_000));
        old.ids().forEach(node -> old.process(node).destroyForcibly());
        old.ids().forEach(old::kill);
      }
      sending.get();

      var restore = restoring(old, place, 3, "--endpoint", minio.endpoint());
      restore.add("--json");
      cut = Instant.parse(Program.run(Minio.KEYS, "", restore).json().path("time").asString());
      old.restart(2);
      old.process(2).onExit().get();
      assertThat(old.nodeDir(2).resolve("node.log")).content().contains("restored elsewhere");
      minio.kill();
      assertThat(Program.run(DevCluster.LAUNCHER, "node", "--dir", old.nodeDir(2)).fails())
          .contains("restored elsewhere");
    }

    try (var site = startRestored(3);
        var sqs = site.sdk(1).build()) {
      load.ledger.check(site, load.key, cut);
      String url = sqs.getQueueUrl(get -> get.queueName("orders.fifo")).queueUrl();
      var found = drain(sqs, url);
      assertThat(found)
          .extracting(Message::body)
          .doesNotHaveDuplicates()
          .containsAll(owed.keySet());
      for (var message : found)
        assertThat(sent.getOrDefault(message.body(), message.messageId()))
            .isEqualTo(message.messageId());
      found.stream()
          .map(message -> Integer.valueOf(message.body()))
          .collect(Collectors.groupingBy(number -> number % GROUPS))
          .forEach((_, numbers) -> assertThat(numbers).isSorted());
      assertThat(send(sqs, url, 0)).as("a dedup ID of the cut").isEqualTo(sent.get("0"));
      assertThat(send(sqs, url, -1)).as("a new ID").isNotIn(sent.values());
      assertThat(site.run("backup", "list").fails()).contains("no backup is set");
    }
  }

  @Test
  void keysRolesAndUsageComeBackButNoKeyThatWasRevokedAfterTheChosenCut() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    Credentials revoked;
    Credentials later;
    JsonNode heir;
    String name;
    try (var old = DevCluster.start(1, "--shards", "1");
        var tenant = new Tenant(old);
        var barred = new Tenant(old);
        var former = new Tenant(old)) {
      name = tenant.name();
      revoked = tenant.credentials();
      tenant.send(tenant.createQueue("jobs"), "job");
      var role =
          Map.of(
              "tenant",
              name,
              "name",
              "app",
              "issuer",
              "https://localhost",
              "subject",
              "s",
              "audience",
              "a");
      old.admin("CreateRole", role);
      old.run("backup", "start", "--to", store, "--every=1").succeeds();
      DevCluster.await("the send is counted", () -> sentBy(old, name) == 1);
      var _ = bytesOfNextCut(old);
      var chosen = newestCut(old);

      var made = old.admin("CreateKey", Map.of("tenant", name));
      later = new Credentials(made.path("accessKey").asString(), made.path("secretKey").asString());
      old.admin("RevokeKey", Map.of("accessKey", revoked.accessKey()));
      old.admin("SuspendTenant", Map.of("name", barred.name()));
      old.run("tenant", "remove", former.name(), "--now", "--yes").succeeds();
      heir = old.tideq("tenant", "create", "heir", "--account-id", former.accountId());
      old.run("admin-key", "rotate", "--grace-seconds=0").succeeds();
      var _ = bytesOfNextCut(old);
      Program.run(restoring(old, store.toString(), 1, "--at", chosen.toString()).toArray())
          .succeeds();
    }

    try (var site = startRestored(1);
        var sqs = site.sdk(1, later.accessKey(), later.secretKey()).build();
        var thief = site.sdk(1, revoked.accessKey(), revoked.secretKey()).build();
        var stranger =
            site.sdk(1, heir.path("accessKey").asString(), heir.path("secretKey").asString())
                .build()) {
      assertThat(drain(sqs, "jobs")).extracting(Message::body).containsExactly("job");
      Tenant.assertRefused("InvalidClientTokenId", thief::listQueues);
      Tenant.assertRefused("InvalidClientTokenId", stranger::listQueues);
      assertThat(site.admin("DescribeTenant", Map.of("name", name)).path("roles")).hasSize(1);
      assertThat(sentBy(site, name)).isOne();
      assertThat(site.run("tenant", "resume", "--all").succeeds()).contains("Resumed 2 tenants.");
    }
  }

  @Test
  void aRevocationStartsACutAndARestoreFromTheFormerPlaceHeedsItAndStopsTheSite() throws Exception {
    var former = Files.createDirectory(dir.resolve("former"));
    var store = Files.createDirectory(dir.resolve("store"));
    Credentials revoked;
    try (var old = DevCluster.start(1, "--shards", "1");
        var tenant = new Tenant(old)) {
      revoked = tenant.credentials();
      old.run("backup", "start", "--to", former, "--every=30").succeeds();
      var chosen = newestCut(old);
      var away = Files.move(former, dir.resolve("away"));
      old.run("backup", "start", "--to", store, "--every=30").succeeds();
      Files.move(away, former);
      DevCluster.await("the former place is told", () -> hasFolder(former, "then"));
      var first = newestCut(old);
      old.admin("RevokeKey", Map.of("accessKey", revoked.accessKey()));
      var next = first;
      while (next.equals(first)) next = newestCut(old);
      assertThat(next).as("before the next was due").isBefore(first.plusSeconds(28));
      old.run("backup", "start", "--to", store, "--every=1").succeeds();

      var restore = restoring(old, former.toString(), 1);
      assertThat(Program.run(restore.toArray()).fails()).contains("went on in " + store);
      restore.addAll(List.of("--at", chosen));
      Program.run(restore.toArray()).succeeds();
      old.process(1).onExit().get();
    }

    try (var site = startRestored(1);
        var thief = site.sdk(1, revoked.accessKey(), revoked.secretKey()).build()) {
      Tenant.assertRefused("InvalidClientTokenId", thief::listQueues);
    }
  }

  @Test
  void aSiteThatDoesNotLookForTheSealIsReplacedOnlyAtTheOperatorsWord() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    try (var old = DevCluster.start(1, "--shards", "1")) {
      old.run("backup", "start", "--to", store, "--every=1").succeeds();
      old.run("backup", "stop").succeeds();

      var restore = restoring(old, store.toString(), 1);
      assertThat(Program.run(restore.toArray()).fails()).contains("--old-site-is-off");
      assertThat(dir.resolve("new/node1")).doesNotExist();

      restore.add("--old-site-is-off");
      Program.run(restore.toArray()).succeeds();
    }
  }

  @Test
  void aSecondStartKeepsTheOptionsAndNoDrillOrOldMasterKeysPassForTodays() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    try (var old = DevCluster.start(1, "--shards", "1")) {
      old.run("backup", "start", "--to", store, "--every=1", "--keep-hours=720").succeeds();
      assertThat(old.run("backup", "start", "--to", store).succeeds())
          .contains("every 1 s, and cuts are kept for 720 hours");

      var restore = restoring(old, store.toString(), 1);
      var rehearsal = Stream.concat(restore.stream(), Stream.of("--rehearse")).toArray();
      Program.run(rehearsal).succeeds();
      assertThat(Program.run(rehearsal).fails()).contains("holds an earlier rehearsal");
      restore.add("--old-keys");
      assertThat(Program.run(restore.toArray()).fails()).contains("begun as a rehearsal");

      String key = old.tideq("encryption", "new-key").path("keyId").asString();
      old.run("encryption", "use", key).succeeds();
      var _ = bytesOfNextCut(old);
      Files.writeString(old.clusterFile().resolveSibling("master-keys"), "");
      restore.set(restore.indexOf("--dir") + 1, dir.resolve("other"));
      assertThat(Program.run(restore.toArray()).fails()).contains("lacks the key " + key);
      assertThat(old.run("backup", "verify").output()).contains("lacks the key " + key);
      try (var files = Files.walk(store)) {
        assertThat(files.filter(file -> file.endsWith("sealed"))).isEmpty();
      }
    }
  }

  private static boolean hasFolder(Path store, String name) {
    return Stream.of(Objects.requireNonNull(store.toFile().listFiles()))
        .anyMatch(chain -> Files.exists(chain.toPath().resolve(name)));
  }

  @Test
  void aRepeatOfARestoreSparesTheSiteThatItHasMade() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    try (var old = DevCluster.start(1, "--shards", "1")) {
      old.run("backup", "start", "--to", store, "--every=1").succeeds();
      var restore = restoring(old, store.toString(), 1, "--old-site-is-off", "--node=1");
      restore.add("--at=" + newestCut(old));
      old.kill(1);
      Program.run(restore.toArray()).succeeds();

      try (var site = startRestored(1)) {
        site.run("backup", "start", "--to", store, "--every=1").succeeds();
        restore.set(restore.indexOf("--dir") + 1, dir.resolve("again"));

        assertThat(Program.run(restore.toArray()).fails()).contains("Nothing was sealed");
        var _ = bytesOfNextCut(site);
      }
    }
  }

  private static long sentBy(DevCluster site, String tenant) {
    return site.admin("GetUsage", Map.of("tenant", tenant)).findValues("sent").stream()
        .mapToLong(JsonNode::asLong)
        .sum();
  }

  @Test
  void aDamagedObjectIsNamedAndTheRestoreResumesOnceItIsBack() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    List<Object> restore;
    try (var old = DevCluster.start(1, "--shards", "2");
        var sqs = old.sdk(1).build()) {
      String url = sqs.createQueue(create -> create.queueName("jobs")).queueUrl();
      sqs.sendMessage(send -> send.queueUrl(url).messageBody("x".repeat(400)));
      old.run("backup", "start", "--to", store).succeeds();
      old.run("backup", "stop").succeeds();
      restore = restoring(old, store.toString(), 1, "--rehearse");
      var secrets = Files.createDirectory(dir.resolve("secrets"));
      for (var name : List.of("founding.yaml", "cluster.json"))
        Files.copy(old.clusterFile().resolveSibling(name), secrets.resolve(name));
      restore.set(restore.indexOf("--founding") + 1, secrets.resolve("founding.yaml"));
    }
    Path ofBodies;
    try (var files = Files.walk(store)) {
      // The only object of about that size holds the message.
      ofBodies =
          files
              .filter(file -> file.toString().contains("/data/") && Files.isRegularFile(file))
              .filter(file -> file.toFile().length() > 400 && file.toFile().length() < 600)
              .findAny()
              .orElseThrow();
    }
    byte[] sound = Files.readAllBytes(ofBodies);
    Files.write(ofBodies, Arrays.copyOf(sound, sound.length - 1));
    String name = store.relativize(ofBodies).toString();

    Object[] verify = {
      DevCluster.LAUNCHER,
      "backup",
      "verify",
      "--from",
      store,
      "--founding",
      dir.resolve("secrets/founding.yaml")
    };
    var data = ofBodies.getParent().getParent();
    var away = Files.move(data, dir.resolve("away"));
    assertThat(Program.run(verify).output()).contains(name + " is missing", "cannot be restored");
    Files.move(away, data);
    var verified = Program.run(verify);
    assertThat(verified.status()).isOne();
    assertThat(verified.output()).contains(name + " is damaged");
    assertThat(Program.run(restore.toArray()).fails()).contains(name + " is damaged");
    assertThat(dir.resolve("new/node1/node.yaml")).doesNotExist();

    var accepting = new ArrayList<>(restore);
    accepting.set(accepting.indexOf("--dir") + 1, dir.resolve("without"));
    accepting.set(accepting.indexOf("--rehearse"), "--old-site-is-off");
    assertThat(Program.run(accepting.toArray()).fails())
        .contains("1 of the messages in", "/jobs", "Nothing was sealed", "--accept-missing");
    assertThat(store.resolve(name).resolveSibling("../../sealed").normalize()).doesNotExist();
    accepting.addAll(List.of("--rehearse", "--accept-missing"));
    Program.run(accepting.toArray()).succeeds();

    // As a restore leaves it that is killed while it formats.
    var begun = dir.resolve("new/node1/data");
    MoreFiles.deleteRecursively(begun, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.writeString(Files.createDirectories(begun.resolve("pages")).resolve("LOCK"), "");
    Files.write(ofBodies, sound);
    Program.run(restore.toArray()).succeeds();
    try (var site = startRestored(1);
        var sqs = site.sdk(1).build()) {
      var found = drain(sqs, sqs.getQueueUrl(get -> get.queueName("jobs")).queueUrl());
      assertThat(found).extracting(Message::body).containsExactly("x".repeat(400));
    }
  }

  @Test
  void afterGoingBackToAColdCopyNoCutHoldsTheShardsThatWereAddedSince() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    try (var site = DevCluster.start(1, "--shards", "2");
        var sqs = site.sdk(1).build()) {
      site.run("backup", "start", "--to", store, "--every=1").succeeds();
      var data = site.nodeDir(1).resolve("data");
      site.stop(1);
      BackupTest.copy(data, dir.resolve("cold"));
      site.restart(1);
      site.awaitReady(1);
      site.run("shard", "add", "1").succeeds();
      var noise = new byte[100_000];
      ThreadLocalRandom.current().nextBytes(noise);
      for (int i = 0; i < 6; i++) {
        String name = "undone" + i;
        String url = sqs.createQueue(create -> create.queueName(name)).queueUrl();
        sqs.sendMessage(send -> send.queueUrl(url).messageBody(HexFormat.of().formatHex(noise)));
      }
      assertThat(bytesOfNextCut(site)).isGreaterThan(6L * noise.length);

      site.stop(1);
      Files.move(data, data.resolveSibling("undone"));
      BackupTest.copy(dir.resolve("cold"), data);
      site.restart(1);
      site.awaitReady(1);

      site.run("backup", "start", "--to", store, "--every=1").succeeds();
      assertThat(bytesOfNextCut(site)).isLessThan(noise.length);
    }
  }

  @Test
  void aColdCopyAtItsOriginalsAddressesStoresNoCutAndIsNotSaidToBeWell() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    try (var site = DevCluster.start(1, "--shards", "1")) {
      site.run("backup", "start", "--to", store, "--every=1").succeeds();
      var data = site.nodeDir(1).resolve("data");
      site.stop(1);
      BackupTest.copy(data, dir.resolve("cold"));
      site.restart(1);
      site.awaitReady(1);
      var _ = bytesOfNextCut(site);
      site.stop(1);
      var stopped = Instant.now();

      Files.move(data, data.resolveSibling("original"));
      BackupTest.copy(dir.resolve("cold"), data);
      site.restart(1);
      site.awaitReady(1);

      while (!site.admin("Status", Map.of()).path("backupProblem").asString("").contains("past"))
        assertThat(newestCut(site)).isBefore(stopped);
      assertThat(newestCut(site)).isBefore(stopped);
      assertThat(site.run("status").succeeds()).contains("no cut").doesNotContain("All is well");
    }
  }

  @Test
  void aColdCopyAtOtherAddressesStoresNoCutUntilItIsToldTo() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    var copied = dir.resolve("new");
    int port = FreePorts.take(1);
    try (var original = DevCluster.start(1, "--shards", "1")) {
      original.run("backup", "start", "--to", store, "--every=1").succeeds();
      original.stop(1);
      BackupTest.copy(original.clusterFile().getParent(), copied);
      int old = original.endpoint(1).getPort();
      for (var file : List.of(copied.resolve("cluster.json"), copied.resolve("node1/node.yaml"))) {
        Files.writeString(
            file,
            Files.readString(file)
                .replace(":" + old, ":" + port)
                .replace(":" + (old + 1_000), ":" + (port + 1_000)));
      }
    }
    var stopped = Instant.now();

    try (var copy = startRestored(1)) {
      while (!copy.admin("Status", Map.of())
          .path("backupProblem")
          .asString("")
          .contains("other addresses")) assertThat(newestCut(copy)).isBefore(stopped);
      assertThat(newestCut(copy)).isBefore(stopped);

      assertThat(copy.run("backup", "start", "--to", store).succeeds()).contains("A cut is stored");
    }
  }

  private static long bytesOfNextCut(DevCluster site) throws Exception {
    var now = Instant.now();
    while (true) {
      var cut = site.tideq("backup", "verify");
      if (Instant.parse(cut.path("time").asString()).isAfter(now))
        return cut.path("bytes").asLong();
    }
  }

  @Test
  @ExtendWith(SharedCluster.class)
  void aStoreThatIgnoresIfNoneMatchIsRefused(DevCluster cluster) throws Exception {
    var store = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    store.createContext(
        "/",
        call -> {
          var _ = call.getRequestBody().readAllBytes();
          call.sendResponseHeaders(200, -1);
          call.close();
        });
    store.start();
    try {
      String endpoint = "http://127.0.0.1:" + store.getAddress().getPort();
      var start = List.of("backup", "start", "--to", Minio.BUCKET, "--endpoint", endpoint);
      assertThat(run(cluster, Minio.KEYS, start).fails()).contains("If-None-Match");
    } finally {
      store.stop(0);
    }
  }

  @Test
  void anImportThatWasTriedOnARehearsalIsNotTakenForDoneOnTheLiveSite() throws Exception {
    var store = Files.createDirectory(dir.resolve("store"));
    var file = Files.writeString(dir.resolve("orders"), "{\"Body\":\"order\"}");
    try (var live = DevCluster.start(1, "--shards", "1");
        var tenant = new Tenant(live)) {
      String url = tenant.createQueue("orders");
      live.run("backup", "start", "--to", store, "--every=1").succeeds();
      Program.run(restoring(live, store.toString(), 1, "--rehearse").toArray()).succeeds();
      var command = List.<Object>of(DevCluster.LAUNCHER, "import", "orders", "--from", file);
      try (var copy = startRestored(1)) {
        var onCopy = new HashMap<>(tenant.commandEnvironment());
        onCopy.put("TIDEQ_ENDPOINT", copy.endpoint(1).toString());
        Program.run(onCopy, "", command).succeeds();
      }

      assertThat(Program.run(tenant.commandEnvironment(), "", command).fails())
          .contains("rehearsal");

      Files.delete(dir.resolve("orders.orders.progress"));
      Program.run(tenant.commandEnvironment(), "", command).succeeds();
      assertThat(tenant.counts(url)).containsExactly(1, 0, 0);
    }
  }

  private List<Object> restoring(DevCluster old, String place, int nodes, String... options)
      throws IOException {
    int port = FreePorts.take(nodes);
    var hosts = new StringBuilder("nodes:\n");
    for (int i = 0; i < nodes; i++)
      hosts.append("  - {host: 127.0.0.1, port: %d, memoryMb: 512}\n".formatted(port + i));
    var command =
        new ArrayList<Object>(List.of(DevCluster.LAUNCHER, "backup", "restore", "--from", place));
    command.addAll(List.of("--founding", old.clusterFile().resolveSibling("founding.yaml")));
    command.addAll(List.of("--hosts", Files.writeString(dir.resolve("hosts.yaml"), hosts)));
    command.addAll(List.of("--dir", dir.resolve("new")));
    command.addAll(List.of(options));
    return command;
  }

  private DevCluster startRestored(int nodes) throws IOException {
    var site = dir.resolve("new");
    int port = ClusterFile.read(site.resolve("cluster.json")).endpoints().getFirst().getPort();
    return new DevCluster(DevCluster.LAUNCHER, site, nodes, port);
  }

  private static Program run(
      DevCluster cluster, Map<String, String> environment, List<String> arguments)
      throws Exception {
    var start = Stream.of(DevCluster.LAUNCHER, "--cluster", cluster.clusterFile());
    return Program.run(environment, "", Stream.concat(start, arguments.stream()).toList());
  }

  private static Instant newestCut(DevCluster cluster) throws Exception {
    var cuts = cluster.tideq("backup", "list");
    return Instant.parse(cuts.get(cuts.size() - 1).path("time").asString());
  }

  private static void sendUntilItFails(SqsClient sqs, String url, Map<String, String> sent) {
    try {
      for (int number = 0; ; number++) {
        sent.put("" + number, send(sqs, url, number));
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      }
    } catch (SdkException _) {
      // The site is gone.
    }
  }

  private static String send(SqsClient sqs, String url, int number) {
    return sqs.sendMessage(send ->
            send.queueUrl(url)
                .messageBody("" + number)
                .messageGroupId("g" + number % GROUPS)
                .messageDeduplicationId("d" + number))
        .messageId();
  }

  static List<Message> drain(SqsClient sqs, String url) {
    var found = new ArrayList<Message>();
    while (true) {
      var batch = sqs.receiveMessage(get -> get.queueUrl(url).maxNumberOfMessages(10)).messages();
      if (batch.isEmpty()) return found;
      found.addAll(batch);
      batch.forEach(message ->
          sqs.deleteMessage(delete -> delete.queueUrl(url).receiptHandle(message.receiptHandle())));
    }
  }
}
