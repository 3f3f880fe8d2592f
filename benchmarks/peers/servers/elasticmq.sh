# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# One ElasticMQ node. It keeps messages in memory only, and checks no signatures.

cat >0.conf <<CONF
include classpath("application.conf")
node-address { protocol = http, host = 127.0.0.1, port = 23400, context-path = "" }
rest-sqs { enabled = true, bind-port = 23400, bind-hostname = "127.0.0.1", sqs-limits = strict }
rest-stats.enabled = false
pekko.http.server { max-connections = 8192, backlog = 4096 }
$more_settings
CONF
launch 0 "$java" -Xms4g -Xmx4g -XX:+UseTransparentHugePages -XX:+UseParallelGC -Dconfig.file=0.conf \
  -cp "$work/lib/elasticmq/*" org.elasticmq.server.Main
await_log 0 'started in'
