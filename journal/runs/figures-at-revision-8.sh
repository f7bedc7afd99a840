#!/bin/bash
# Runs scenarios on 32 cores, and prints a line for each. Usage, in a checkout: THIS modules [NAME...], then THIS SCENARIO...
# BENCH names another checkout's harness. No scenario is begun that may outlast LAST, in seconds since 1970.
bench=${BENCH:-$PWD/target/release/reprise-bench} binary=$PWD/target/release/reprise
export REPRISE_MODULES=$PWD/modules
out=$(mktemp -d)

# Usage: run NAME CORES SECONDS KEYS ARGUMENT...
run() {
    local name=$1 cores=$2 limit=$3 keys=$4 began=$SECONDS file
    shift 4
    file=$out/$name
    [ $(($(date +%s) + limit)) -lt "${LAST:-9999999999}" ] || return 0
    taskset -c "$cores" timeout -k 2 "$limit" "$bench" "$@" --json --binary "$binary" >"$file" 2>"$file.err"
    {
        echo -n "$name exit $? $((SECONDS - began))s: "
        tail -1 "$file" | jq -r --arg keys "seed wrong_answers misses stolen_percent $keys" '
            def short: if type == "number" and . >= 100 then round else . // "-" end;
            [.[$keys | splits("\\s+")] | short] + [.loads[]? | "\(.per_s)"] + [.sizes[]?.verdict[:45]] | join(" ")'
        grep -h WRONG "$file" | head -2 | cut -c-250
        grep -h 'times, ' "$file" | sort -rn | head -1 | cut -c-80
        [ -s "$file" ] || tail -2 "$file.err" | cut -c-140
    } >"$file.line" 2>&1
    cat "$file.line"
}

world='reply_p50_ms reply_p99_ms reply_p999_ms watcher_p99_ms longest_stall_ms generator_lag_p99_ms server_cores
    thread_us_per_action server_memory_gb packets_per_player_s wire_bytes_per_player_s entry_s'
faults=$(echo {primary,replica}_{kill,pause,cut,stall,one_way,isolate,terminate}_gap_ms)

scenario() {
    case $1 in
        transfer) run "$1" 0-31 70 'per_s p99_ms server_cores thread_us_per_action best_per_s best_in_flight' \
            transfer --no-peers --seconds 10 ;;
        busy-world) run "$1" 0-31 100 "$world" busy-world --seconds 20 ;;
        capacity-*) run "$1" 0-31 130 "$world" capacity --players "${1#*-}" --seconds 20 ;;
        failover) run "$1" 0-31 180 "lost duplicated faults worst_gap_ms views_current_p99_ms watcher_gap_ms hand_over_ms
            views_reloaded $faults" failover --repeats 1 --gb 0.2 ;;
        fleet) run "$1" 0-31 260 'server_cores server_memory_gb memory_over_rows worst_world_reply_p99_ms reply_p50_ms reply_p99_ms
            watcher_p99_ms generator_lag_p99_ms node_loss_gap_ms repair_s repair_reply_p99_ms repair_misses most_moves_of_a_world
            packets_per_player_s wire_bytes_per_player_s' fleet --no-idle-cost --seconds 15 ;;
    esac
}

if [ "$1" = modules ]; then
    mkdir -p modules
    for name in "${@:2}"; do
        folder=examples/$name
        [ -d "$folder" ] || folder=tests/modules/$name
        "$binary" build "$folder" --out "modules/$name.wasm" || exit
    done
else
    for name; do scenario "$name"; done
fi
