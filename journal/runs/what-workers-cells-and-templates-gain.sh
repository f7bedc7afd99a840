#!/bin/bash
# One round of the comparison, on 32 cores. Run it in a checkout that has a release build and a folder `modules`.
# Usage: THIS [LAST-SECOND]. No scenario is begun after LAST-SECOND, which is counted from 1970.
# NO_SIX_CORES=1 leaves out the longest.
last=${1:-9999999999}
out=$(mktemp -d)

run() {
    local name=$1 cores=$2 limit=$3 module=$4 began=$SECONDS
    shift 4
    [ "$(date +%s)" -lt "$last" ] || return
    taskset -c "$cores" timeout -k 2 "$limit" target/release/reprise-bench "$@" --json --binary "$PWD/target/release/reprise" \
        --module "$PWD/modules/$module.wasm" >"$out/$name" 2>"$out/$name.err"
    echo "$name exit $? after $((SECONDS - began))s" >"$out/$name.end"
}

show() {
    local name=$1 key
    shift
    cat "$out/$name.end" 2>/dev/null || return
    for key in wrong_answers misses stolen_percent "$@"; do
        tail -1 "$out/$name" | grep -oP "\"$key\":\K[^,}]*" | head -1 | grep . || echo -
    done | xargs
    grep -hE 'WRONG|times, |collapsed' "$out/$name" | head -1 | cut -c-100
    [ -s "$out/$name" ] || tail -1 "$out/$name.err" | cut -c-120
}

run transfer 0-31 30 bank transfer --no-peers --in-flight 2560 --seconds 7
run busy 0-31 80 lanternfall busy-world --players 10000 --gb 0.2 --seconds 10
run 800 0-9 90 lanternfall fleet-capacity --players 4800 --seconds 10 &
run 1000 10-21 90 lanternfall fleet-capacity --players 6000 --seconds 10 &
run queries 22-31 70 survey queries --scales 1 --seconds 3 \
    --shapes following-box,following-crowd,join-following,rank-reset,rivals,my-chats &
wait
sleep 1
[ -n "$NO_SIX_CORES" ] || run six-cores 0-31 115 lanternfall fleet-capacity --node-cores 6 --players 14400 --seconds 10

show transfer per_s p50_ms p99_ms server_cores
show busy server_cores thread_us_per_action reply_p50_ms reply_p99_ms reply_p999_ms watcher_p99_ms longest_stall_ms \
    generator_lag_p99_ms actions_per_s packets_per_player_s wire_bytes_per_player_s
for size in 800 1000 six-cores; do
    show $size us_per_action reply_p50_ms reply_p99_ms watcher_p50_ms watcher_p99_ms server_cores server_memory_gb \
        generator_lag_p99_ms actions_per_s
done
show queries shapes_refused calls_refused watchers_closed worst_mb
grep -oP '^\S+ at 1: \d+' "$out/queries.err" | sed 's/ at 1://' | xargs
tail -1 "$out/queries" | grep -oP '"node_us":\K\d+' | xargs
grep -m1 'model name' /proc/cpuinfo | cut -d: -f2
