package com.tidewell.tideq.gateway.actions.admin;

import static com.tidewell.tideq.gateway.actions.admin.Diagnosis.vital;

import com.google.common.base.Ascii;
import com.tidewell.tideq.api.ClusterStatus;
import com.tidewell.tideq.api.Leftover;
import com.tidewell.tideq.api.Member;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.gateway.actions.admin.Diagnosis.Shard;
import com.tidewell.tideq.gateway.encryption.Keyring;
import com.tidewell.tideq.gateway.legacy.OldWorkReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** What is left to do, and what the layout would not survive, though nothing is wrong now. */
final class Warnings {
  static final String RENEW =
      "Renew it. The node's metric tideq_certificate_left_seconds says which: see TideqCertificateRunsOut in docs/operations/alerts.md.";

  /** Only a node with a certificate that is overdue for renewal gives it. */
  static final String CERTIFICATE_VITAL = "certificateSecondsLeft";

  private final Diagnosis cluster;
  private final List<Member> members;
  private final OldWorkReport oldWork;
  private final int shardsToAdd;

  Warnings(Diagnosis cluster, ClusterStatus status, List<Member> members, int shardsToAdd) {
    this.cluster = cluster;
    this.members = members;
    this.shardsToAdd = shardsToAdd;
    oldWork = new OldWorkReport(status);
  }

  List<String> list() {
    var zones = members.stream().map(Member::zone).distinct().sorted().toList();
    var twins =
        zones.stream()
            .flatMap(zone ->
                zones.stream()
                    .filter(other -> abbreviates(zone, other))
                    .map(other ->
                        "Zones '%s' and '%s' may be one, and a shard may have replicas in both. If so, replace the misnamed nodes with 'tideq join --replaces'."
                            .formatted(zone, other)));
    return Stream.of(
            upgrade(),
            oldWork(),
            overdueCertificates(),
            Finding.about(
                "The clock is seconds or more away from the others', so their date is used",
                "node",
                cluster.nodesWith("clockErrorSeconds", 1),
                "Set it right, since a second wrong clock could outvote the rest."),
            unevenKeys(),
            unusedKey(),
            twins,
            fewShards(),
            crowded("zone", Member::zone),
            crowded("machine", Member::machine))
        .flatMap(each -> each)
        .toList();
  }

  private Stream<String> fewShards() {
    return shardsToAdd == 0
        ? Stream.empty()
        : Stream.of(
            "The shards are too few to load this many nodes evenly. Run 'tideq shard add %d'."
                .formatted(shardsToAdd));
  }

  private Stream<String> overdueCertificates() {
    long seconds =
        cluster.nodes.stream()
            .mapToLong(node -> vital(node, CERTIFICATE_VITAL))
            .filter(left -> left > 0)
            .min()
            .orElse(0);
    long days = Math.ceilDiv(seconds, Duration.ofDays(1).toSeconds());
    return Finding.about(
        "A certificate runs out within " + (days == 1 ? "a day" : days + " days"),
        "node",
        cluster.nodesWith(CERTIFICATE_VITAL, 1),
        RENEW);
  }

  private Stream<String> unevenKeys() {
    var keys = MasterKeyActions.heldAnywhere(cluster.nodes);
    return Finding.about(
        "Without a master key that other nodes have",
        "node",
        cluster.nodesThat(node -> keys.stream().anyMatch(key -> MasterKeyActions.lacks(node, key))),
        "Copy master-keys there. See 'tideq encryption status'.");
  }

  /** That is also how a rotation shows that the catalog has lost. */
  private Stream<String> unusedKey() {
    return cluster.nodesWith(Keyring.UNUSED_VITAL, 1).isEmpty()
        ? Stream.empty()
        : Stream.of(
            "The newest master key is not in use. See 'tideq encryption status', and run 'tideq encryption use KEY_ID'.");
  }

  private Stream<String> oldWork() {
    return Stream.of(Leftover.MOVES, Leftover.TASKS, Leftover.PUBLISHES, Leftover.SALVAGES)
        .flatMap(kind ->
            Finding.about(
                "Old %s, from before format 8, are not finished"
                    .formatted(Ascii.toLowerCase(kind.name())),
                "shard",
                oldWork.shardsWith(kind),
                "They finish by themselves. Until then, an accepted loss can lose or double their messages."));
  }

  private Stream<String> upgrade() {
    if (cluster.nodes.stream().anyMatch(node -> node.version() == ClusterVersion.CURRENT))
      return Stream.empty();
    var old = cluster.nodesThat(node -> node.up() && node.buildVersion() < ClusterVersion.CURRENT);
    boolean isMigrated =
        cluster.nodes.stream().noneMatch(node -> node.version() == ClusterVersion.V9);
    return old.isEmpty()
        ? Stream.of(
            "The upgrade is not finalized%s. To finish it, run 'tideq upgrade finalize'."
                .formatted(isMigrated ? "" : ", so nodes can still go back"))
        : Finding.about(
            "Still on the last release",
            "node",
            old,
            "Upgrade one at a time, and then run 'tideq upgrade finalize'.");
  }

  /** A cluster that lies wholly in one zone or on one machine makes no claim to outlive it. */
  private Stream<String> crowded(String level, Function<Member, String> name) {
    var domains = new HashMap<Integer, String>();
    for (var member : members) {
      if (!name.apply(member).isEmpty()) domains.put(member.id(), name.apply(member));
    }
    if (Set.copyOf(domains.values()).size() < 2) return Stream.empty();
    return Finding.about(
        "The loss of one %s would stop".formatted(level),
        "shard",
        cluster.shardsThat(shard -> sharesDomain(shard, domains)),
        "Each has two replicas there. They are moved apart once there are nodes in three %ss."
            .formatted(level));
  }

  /** A move within a domain has two replicas there for a while, of which only one counts. */
  private static boolean sharesDomain(Shard shard, Map<Integer, String> domains) {
    var used = shard.placed().filter(domains::containsKey).map(domains::get).toList();
    return Set.copyOf(used).size() < used.size();
  }

  /** As b does eu-west-1b, and 1 does not 11. */
  private static boolean abbreviates(String zone, String other) {
    if (zone.isEmpty() || other.length() <= zone.length() || !other.endsWith(zone)) return false;
    char before = other.charAt(other.length() - zone.length() - 1);
    return Character.getType(before) != Character.getType(zone.charAt(0));
  }
}
