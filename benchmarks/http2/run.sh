#!/usr/bin/env bash
# usage: CLASSPATH=NETTY_JARS run.sh h1|h2 MESSAGES_A_SECOND BALANCER_THREADS FIRST_OF_FIVE_CORES
set -eu
here=$(realpath "$(dirname "$0")")
cd "$(mktemp -d)"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out cert.pem -subj /CN=localhost 2>/dev/null
cat cert.pem key.pem >both.pem
grep -v '^    server node\|httpchk\|http-check' "$here/../../deploy/haproxy.cfg" |
  sed "s|\[::\]:443 v4v6|127.0.0.1:9443|; s|/etc/haproxy/queues.pem|both.pem|; s|/etc/haproxy/tideq-ca.pem|cert.pem|; s|^global|&\n nbthread $3\n tune.h2.max-concurrent-streams ${STREAMS:-100}|" >haproxy.cfg
echo "    server node1 127.0.0.1:9324 no-check proto $1" >>haproxy.cfg
java=(java -XX:+UseSerialGC -Xmx512m --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Dio.netty.leakDetection.level=disabled "$here/Prototype.java")
taskset -c "$4" "${java[@]}" "$1" 2>node.log &
node=$!
taskset -c "$(($4 + 1))-$(($4 + 3))" haproxy -db -f haproxy.cfg &>haproxy.log &
balancer=$!
trap 'kill $node $balancer; wait' EXIT
sleep 4
echo -n "$1 at $2, $3 threads: "
PIDS="$node $balancer" taskset -c "$(($4 + 4))" "${java[@]}" load "$2"
