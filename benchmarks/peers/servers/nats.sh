# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# Three NATS servers with JetStream. nats-sync syncs every write; by default NATS does so every 2 minutes.

sync_setting=
[[ $system == nats ]] || sync_setting='sync_interval: always'
for i in 0 1 2; do
  cat >"$i.conf" <<CONF
server_name: n$i
listen: 127.0.0.1:2310$i
max_pending: 512MB
jetstream {
  store_dir: "$data/$i"
  max_file_store: 60GB
  max_buffered_msgs: 200000
  max_buffered_size: 1GB
  $sync_setting
}
cluster {
  name: bench
  listen: 127.0.0.1:2311$i
  routes: [nats://127.0.0.1:23110, nats://127.0.0.1:23111, nats://127.0.0.1:23112]
}
$more_settings
CONF
  launch "$i" "$work/nats/usr/sbin/nats-server" -c "$i.conf"
done
for i in 0 1 2; do
  await_log "$i" 'metadata leader\|metadata group leader'
done
