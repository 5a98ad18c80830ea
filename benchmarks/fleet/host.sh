#!/usr/bin/env bash
# Runs one host's part of a multi-machine benchmark. docs/performance/fleet.md has the procedure.
set -euo pipefail

print_usage() {
    cat >&2 <<USAGE
usage: host.sh BINARY OUTPUT_DIRECTORY COMMAND
  start-store ADDRESS DATA_DIRECTORY [LATENCY_PROFILE]
  init        ENDPOINT STORE NAMESPACE_COUNT
  start-node  ENDPOINT STORE HOST:PORT ZONE CACHE_DIRECTORY [SERVE_OPTION...]
  signal      store|node SIGNAL
  generate    RUN_NAME RUN_ID INDEX COUNT [BENCH_OPTION...]
Nodes accept clients without a password, so use a private network.
USAGE
    exit 2
}

(($# >= 3)) || print_usage
binary=$1 output_directory=$2 command=$3
shift 3
mkdir -p "$output_directory"
ulimit -n "$(ulimit -Hn)"
# Static credentials keep the S3 client from looking for others.
export AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark AWS_REGION=us-east-1

start_process() {
    local name=$1
    shift
    "$binary" "$@" >>"$output_directory/$name.log" 2>&1 &
    echo $! >"$output_directory/$name.pid"
}

case $command in
start-store)
    (($# == 2 || $# == 3)) || print_usage
    start_process store s3sim --listen "$1" --dir "$2" --latency "${3:-s3}"
    ;;
init)
    (($# == 3)) || print_usage
    "$binary" init --endpoint "$1" --store "$2" --namespaces "$3"
    ;;
start-node)
    (($# >= 5)) || print_usage
    start_process node serve --endpoint "$1" --store "$2" --node-id "${3/:/-}" --listen "$3" \
        --zone "$4" --cache-dir "$5" --allow-unauthenticated "${@:6}"
    ;;
signal)
    (($# == 2)) || print_usage
    kill -s "$2" "$(<"$output_directory/$1.pid")"
    ;;
generate)
    (($# >= 4)) || print_usage
    "$binary" bench --json --run-id "$2" --generator-index "$3" --generator-count "$4" "${@:5}" \
        >"$output_directory/$1.$3.json" 2>"$output_directory/$1.$3.log"
    ;;
*) print_usage ;;
esac
