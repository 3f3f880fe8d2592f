# shellcheck shell=bash disable=SC2154,SC2034 # run.sh sources this, and shares its variables
# Three Tideq nodes with default settings.

TIDEQ_LOGS=$logs
TMPDIR=$data start_cluster 9>&-
mapfile -t server_pids < <(node_pids)
driver_options=(--cluster "$cluster_dir/cluster.json")
