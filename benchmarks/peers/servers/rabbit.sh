# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# Three RabbitMQ nodes, each with a third of the cores as schedulers and no busy waiting.

export PATH=$work/rabbit/bin:$PATH ERL_EPMD_ADDRESS=127.0.0.1 ERL_EPMD_PORT=23269
epmd -address 127.0.0.1 -port "$ERL_EPMD_PORT" 9>&- &
helper_pids+=($!)
echo '[].' >plugins
(umask 077 && echo "bench$SRANDOM$SRANDOM" >.erlang.cookie)
schedulers=${RABBIT_SCHEDULERS:-$(($(nproc) < 3 ? 1 : $(nproc) / 3))}
erlang_options="-noinput -start_epmd false +S $schedulers:$schedulers +stbt u +sbwt none +sbwtdcpu none +sbwtdio none"
for i in 0 1 2; do
  cat >"$i.conf" <<CONF
listeners.tcp.1 = 127.0.0.1:2320$i
distribution.listener.interface = 127.0.0.1
cluster_formation.peer_discovery_backend = classic_config
cluster_formation.classic_config.nodes.1 = r0@localhost
cluster_formation.classic_config.nodes.2 = r1@localhost
cluster_formation.classic_config.nodes.3 = r2@localhost
cluster_formation.discovery_retry_interval = 200
cluster_formation.discovery_retry_limit = 100
vm_memory_high_watermark.absolute = 6GB
log.console = true
log.file = false
$more_settings
CONF
  # RABBITMQ_ALLOW_INPUT makes the start script exec the VM, so that its pid is the server's.
  launch "$i" env HOME="$data" RABBITMQ_ALLOW_INPUT=1 RABBITMQ_NODENAME="r$i@localhost" \
    RABBITMQ_NODE_PORT="2320$i" RABBITMQ_DIST_PORT="2321$i" RABBITMQ_CONFIG_FILE="$data/$i.conf" \
    RABBITMQ_MNESIA_BASE="$data/$i" RABBITMQ_LOG_BASE="$logs" RABBITMQ_ENABLED_PLUGINS_FILE="$data/plugins" \
    RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="$erlang_options -kernel inet_dist_use_interface {127,0,0,1}" \
    "$work/rabbit/lib/rabbitmq/sbin/rabbitmq-server"
done
for i in 0 1 2; do
  await_log "$i" 'Server startup complete'
done
