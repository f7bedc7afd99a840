#!/bin/bash
# One round of the comparison, on 32 cores. Usage: THIS REPRISE REPRISE-BENCH MODULES [LAST-SECOND]
# No scenario is begun after LAST-SECOND, which is counted from 1970.
binary=$(realpath "$1") bench=$(realpath "$2") modules=$(realpath "$3") last=${4:-9999999999}
out=$(mktemp -d)

run() {
    local name=$1 cores=$2 limit=$3 module=$4 began=$SECONDS
    shift 4
    [ "$(date +%s)" -lt "$last" ] || return
    taskset -c "$cores" timeout -k 2 "$limit" "$bench" "$@" --json --binary "$binary" \
        --module "$modules/$module.wasm" >"$out/$name" 2>"$out/$name.err"
    echo "$name exit $? after $((SECONDS - began))s" >"$out/$name.end"
}

show() {
    local name=$1 key
    shift
    cat "$out/$name.end" || return
    for key in wrong_answers misses stolen_percent "$@"; do
        tail -1 "$out/$name" | grep -oP "\"$key\":\K[^,}]*" | head -1 | grep . || echo -
    done | xargs
    grep -hE 'WRONG|times, |collapsed' "$out/$name" | head -1 | cut -c-110
    [ -s "$out/$name" ] || tail -1 "$out/$name.err" | cut -c-140
}

run 600 0-9 105 lanternfall fleet-capacity --players 3600 &
run 800 10-19 105 lanternfall fleet-capacity --players 4800 &
run 1000 20-31 105 lanternfall fleet-capacity --players 6000 &
wait
sleep 2
run fleet 0-31 210 lanternfall fleet --no-idle-cost --seconds 15
run busy 0-31 80 lanternfall busy-world --players 10000 --seconds 12
run transfer 0-31 30 bank transfer --no-peers --in-flight 2560 --seconds 7

for size in 600 800 1000; do
    show $size us_per_action reply_p50_ms reply_p99_ms watcher_p99_ms server_cores server_memory_gb generator_lag_p99_ms actions_per_s
done
show fleet server_cores server_memory_gb memory_over_rows worst_world_reply_p99_ms reply_p99_ms watcher_p99_ms generator_lag_p99_ms \
    node_loss_gap_ms repair_s repair_reply_p99_ms repair_misses most_moves_of_a_world packets_per_player_s wire_bytes_per_player_s
show busy server_cores thread_us_per_action reply_p50_ms reply_p99_ms reply_p999_ms watcher_p99_ms longest_stall_ms \
    generator_lag_p99_ms actions_per_s packets_per_player_s wire_bytes_per_player_s
show transfer per_s p50_ms p99_ms server_cores
grep -m1 'model name' /proc/cpuinfo
lscpu | grep Thread | xargs
