# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# Three Pulsar brokers, three bookies and one ZooKeeper. A send goes to all bookies, and waits for two synced journals.
# By default a subscription's acknowledgements are saved once a second; pulsar-sync saves each before confirming it.

cursor_saves_a_second=1
[[ $system == pulsar ]] || cursor_saves_a_second=0 # No limit.
zookeeper=127.0.0.1:23590
pulsar_java=("$java" "${java_options[@]}" -XX:+UseParallelGC -XX:+UseTransparentHugePages
  -Djava.net.preferIPv4Stack=true -Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled
  --add-opens java.management/sun.management=ALL-UNNAMED -Dlog4j2.configurationFile=log4j2.properties -cp "$work/lib/pulsar/*")
for package in java.io java.lang java.nio java.util.zip jdk.internal.misc jdk.internal.platform sun.net sun.nio.ch; do
  pulsar_java+=(--add-opens "java.base/$package=ALL-UNNAMED")
done

cat >log4j2.properties <<CONF
appender.out.type=Console
appender.out.name=out
rootLogger=warn, out
CONF

await_port() {
  local deadline=$((SECONDS + 90))
  until (: <"/dev/tcp/127.0.0.1/$1") 2>/dev/null; do
    ((SECONDS < deadline)) || die "nothing listens on port $1; see $logs. Has setup.sh been run?"
    sleep 0.1
  done
}

cat >zookeeper.conf <<CONF
clientPortAddress=${zookeeper%:*}
clientPort=${zookeeper#*:}
dataDir=$data/zookeeper
CONF
launch zookeeper "${pulsar_java[@]}" -Xmx512m -Dzookeeper.admin.enableServer=false \
  org.apache.zookeeper.server.ZooKeeperServerMain zookeeper.conf
await_port "${zookeeper#*:}"

for i in 0 1 2; do
  cat >"bookie$i.conf" <<CONF
metadataServiceUri=zk+hierarchical://$zookeeper/ledgers
bookiePort=2352$i
advertisedAddress=127.0.0.1
listeningInterface=lo
allowLoopback=true
journalDirectories=$data/$i/journal
journalSyncData=true
journalMaxGroupWaitMSec=1
journalMaxSizeMB=128
journalMaxBackups=0
flushInterval=5000
ledgerDirectories=$data/$i/ledgers
ledgerStorageClass=org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage
dbStorage_writeCacheMaxSizeMb=512
dbStorage_readAheadCacheMaxSizeMb=128
numAddWorkerThreads=0
$more_settings
CONF
done
"${pulsar_java[@]}" org.apache.bookkeeper.bookie.BookieShell -conf bookie0.conf initnewcluster \
  >"$logs/format.log" 2>&1 || die "could not format BookKeeper's metadata; see $logs."
for i in 0 1 2; do
  launch "bookie$i" "${pulsar_java[@]}" -Xms512m -Xmx512m -XX:MaxDirectMemorySize=1500m \
    org.apache.bookkeeper.server.Main --conf "bookie$i.conf"
done

for i in 0 1 2; do
  cat >"$i.conf" <<CONF
clusterName=bench
metadataStoreUrl=zk:$zookeeper
bindAddress=127.0.0.1
advertisedAddress=127.0.0.1
brokerServicePort=2350$i
webServicePort=2351$i
managedLedgerDefaultEnsembleSize=3
managedLedgerDefaultWriteQuorum=3
managedLedgerDefaultAckQuorum=2
managedLedgerDefaultMarkDeleteRateLimit=$cursor_saves_a_second
managedLedgerCacheSizeMB=512
loadBalancerSheddingEnabled=false
loadBalancerAutoBundleSplitEnabled=false
loadBalancerOverrideBrokerNicSpeedGbps=100
$more_settings
CONF
  launch "$i" "${pulsar_java[@]}" -Xms2g -Xmx2g -XX:MaxDirectMemorySize=1500m \
    org.apache.pulsar.PulsarBrokerStarter --broker-conf "$i.conf"
done
for i in 0 1 2; do
  await_port "2352$i"
  await_port "2351$i"
done

# Pulsar's own tool for these three steps needs DistributedLog, which setup.sh leaves out.
create() {
  curl -fsS --noproxy '*' --retry 30 --retry-delay 1 --retry-all-errors -X PUT --json "$2" \
    "http://127.0.0.1:23510/admin/v2/$1" >>"$logs/format.log" 2>&1 || die "could not create Pulsar's $1; see $logs."
}
create clusters/bench '{"serviceUrl": "http://127.0.0.1:23510", "brokerServiceUrl": "pulsar://127.0.0.1:23500"}'
create tenants/public '{"allowedClusters": ["bench"]}'
create namespaces/public/default '{"replication_clusters": ["bench"]}'

# The driver finds a broker by its place in this list.
server_pids=("${server_pids[@]:4}" "${server_pids[@]:0:4}")
driver_options=(--max-messages "$(messages_that_fit)")
