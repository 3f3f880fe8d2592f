# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# Three Kafka brokers that are also the controllers. kafka-sync flushes every write; by default Kafka never does.

# A thread that flushes does nothing else meanwhile, so flushing needs more of them.
if [[ $system == kafka ]]; then
  sync_settings=(num.io.threads=16 num.replica.fetchers=8)
else
  sync_settings=(num.io.threads=64 num.replica.fetchers=16 log.flush.interval.messages=1)
fi
for i in 0 1 2; do
  cat >"$i.conf" <<CONF
process.roles=broker,controller
node.id=$i
controller.quorum.voters=0@127.0.0.1:23310,1@127.0.0.1:23311,2@127.0.0.1:23312
listeners=PLAINTEXT://127.0.0.1:2330$i,CONTROLLER://127.0.0.1:2331$i
advertised.listeners=PLAINTEXT://127.0.0.1:2330$i
controller.listener.names=CONTROLLER
log.dirs=$data/$i
min.insync.replicas=2
auto.create.topics.enable=false
log.index.size.max.bytes=131072
log.index.interval.bytes=65536
num.network.threads=6
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
replica.socket.receive.buffer.bytes=-1
offsets.topic.num.partitions=3
share.coordinator.state.topic.num.partitions=12
group.share.partition.max.record.locks=4000
group.share.min.heartbeat.interval.ms=1000
group.share.heartbeat.interval.ms=1000
$(printf '%s\n' "${sync_settings[@]}")
$more_settings
CONF
  "$java" -cp "$work/lib/kafka/*" kafka.tools.StorageTool format -t cGVlcnMtYmVuY2gtMDAwMQ -c "$i.conf" \
    >"$logs/format$i.log" 2>&1 || die "could not format Kafka's storage; see $logs. Has setup.sh been run?"
done
for i in 0 1 2; do
  launch "$i" "$java" -Xms4g -Xmx4g -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20 \
    -XX:InitiatingHeapOccupancyPercent=35 -Dorg.slf4j.simpleLogger.defaultLogLevel=warn \
    -cp "$work/lib/kafka/*" kafka.Kafka "$i.conf"
done
driver_options=(--max-messages "$(messages_that_fit)")
