#!/bin/bash
# Runs scenarios on 32 cores, and prints a line for each. Usage, in a checkout: THIS modules [NAME...], then THIS SCENARIO...
# BENCH names another checkout's harness, and CORES fewer cores. No scenario is begun that may outlast LAST, in seconds since 1970.
bench=${BENCH:-$PWD/target/release/reprise-bench} binary=$PWD/target/release/reprise
export REPRISE_MODULES=$PWD/modules
out=$(mktemp -d) all=${CORES:-0-31}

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
            [.[$keys | splits("\\s+")] | short] + [.loads[]?.per_s | short] + [.sizes[]?.verdict[:45]]
            + [.by_shape[]? | select(.us_per_action > 33) | .shape, (.us_per_action | round)] | join(" ")'
        grep -h WRONG "$file" | head -2 | cut -c-250
        grep -h 'times, ' "$file" | sort -rn | head -1 | cut -c-80
        [ -s "$file" ] || tail -2 "$file.err" | cut -c-140
    } >"$file.line" 2>&1
    cat "$file.line"
}

world='reply_p50_ms reply_p99_ms reply_p999_ms watcher_p99_ms longest_stall_ms generator_lag_p99_ms server_cores
    thread_us_per_action server_memory_gb packets_per_player_s wire_bytes_per_player_s entry_s'
slice='us_per_action reply_p50_ms reply_p99_ms watcher_p50_ms watcher_p99_ms server_cores server_memory_gb generator_lag_p99_ms'
queries='shapes shapes_refused calls_refused watchers_closed shapes_over_33_us worst_us_per_action worst_mb'
faults=$(echo {primary,replica}_{kill,pause,cut,stall,one_way,isolate,terminate}_{gap,views}_ms)

scenario() {
    case $1 in
        transfer) run "$1" "$all" 70 'per_s p99_ms server_cores thread_us_per_action best_per_s best_in_flight' \
            transfer --no-peers --seconds 10 ;;
        busy-world) run "$1" "$all" 100 "$world" busy-world --seconds 20 ;;
        capacity-*) run "$1" "$all" 130 "$world" capacity --players "${1#*-}" --seconds 20 ;;
        failover) run "$1" "$all" 180 "lost duplicated faults worst_gap_ms views_current_p99_ms watcher_gap_ms hand_over_ms
            views_reloaded $faults" failover --repeats 1 --gb 0.2 ;;
        fleet) run "$1" "$all" 260 'server_cores server_memory_gb memory_over_rows worst_world_reply_p99_ms reply_p50_ms reply_p99_ms
            watcher_p99_ms generator_lag_p99_ms node_loss_gap_ms repair_s repair_reply_p99_ms repair_misses most_moves_of_a_world
            packets_per_player_s wire_bytes_per_player_s' fleet --no-idle-cost --seconds 15 ;;
        two-cores)
            run 800 0-9 150 "$slice" fleet-capacity --players 4800 &
            run 1000 10-19 150 "$slice" fleet-capacity --players 6000 &
            run 1200 20-31 150 "$slice" fleet-capacity --players 7200 &
            wait ;;
        six-cores-*) run "$1" "$all" 150 "$slice" fleet-capacity --node-cores 6 --players $((18 * ${1##*-})) --seconds 10 ;;
        launch-night) run "$1" "$all" 260 'lost duplicated unchecked players players_kept_out operator_commands server_cores
            quarter_load_cores server_memory_gb reply_p99_ms worst_world_reply_p99_ms watcher_p99_ms generator_lag_p99_ms rollout_s
            fault_reply_p99_ms worst_gap_ms most_moves_of_a_world matches matches_missed match_entry_p99_ms crossings_missed' \
            launch-night --load 0.5 --seconds 80 ;;
        large-world) run "$1" "$all" 800 "$world state_gb resident_gb peak_memory_ratio disk_gb_per_copy rebuild_s rebuild_reply_p999_ms
            rebuild_stall_ms cold_start_s replayed replay_per_s" large-world ;;
        small-world | boxes) run "$1" "$all" 100 "$world" "$1" --seconds 20 ;;
        groups) run "$1" "$all" 100 "$world dropped_clients" groups --seconds 20 ;;
        crowd) run "$1" "$all" 100 "$world crowd_watcher_p99_ms crowd_reply_p99_ms others_reply_p99_ms" crowd --seconds 20 ;;
        rankings) run "$1" "$all" 140 "$world refused job_s job_reply_p99_ms kill_reply_p99_ms views_reloaded
            players_who_missed_events" rankings --seconds 20 ;;
        timers) run "$1" "$all" 100 "$world tick_late_p99_ms burst_drain_s" timers --seconds 20 ;;
        thinkers) run "$1" "$all" 100 "$world refused thought_p99_ms" thinkers --seconds 10 ;;
        rush) run "$1" "$all" 110 'refused recovery_s fullest_node_share steady_p99_ms' rush --seconds 20 ;;
        runaway) run "$1" "$all" 120 'stop_ms others_reply_p99_ms longest_stall_ms others_misses calm_p99_ms lone_p99_ms blight_p99_ms
            long_p99_ms' runaway --seconds 10 ;;
        overload) run "$1" "$all" 180 'goodput_ratio recovery_s peak_memory_ratio peak_per_s offered_ratio answered_p99_ms' overload ;;
        hostile) run "$1" "$all" 200 'others_reply_p99_ms neighbour_reply_p99_ms honest_refused peak_memory_ratio breaches' \
            hostile --seconds 5 ;;
        heavy-calls) run "$1" "$all" 220 "$world restart_s return_s rebuild_s healing_reply_p99_ms healing_misses cold_start_s
            playing_memory_over_rows memory_over_rows" heavy-calls --seconds 20 ;;
        crossing) run "$1" "$all" 120 'lost duplicated crossings_per_s crossing_p99_ms reply_p99_ms' crossing --seconds 12 ;;
        idle-fleet) run "$1" "$all" 240 'worlds made_per_s idle_kb_per_copy idle_cores wake_p99_ms wake_s_per_gb create_p99_ms
            match_p99_ms' idle-fleet --worlds 4000 --large 1 ;;
        # These need few cores, so they share the machine.
        side-by-side)
            run queries-10 8-15 480 "$queries" queries --scales 10 --seconds 2 &
            {
                run queries-1 0-7 330 "$queries" queries --scales 1 --seconds 2
                run far-players 0-7 170 'needless_moves_per_hour reply_p99_ms round_trips_to_enter move_freeze_ms stall_reply_p99_ms
                    new_address_reply_p99_ms' far-players
            } &
            run squeeze 16-31 220 'prompt_percent_at_80 answered_percent_at_60 reply_p99_ms_at_60 moves_per_player recovery_s
                loss_recovery_s fleet_moves_per_player router_late_ms' squeeze
            run surge 16-31 300 'admitted inside_reply_p99_ms inside_misses inside_disconnected all_entered_s reentry_s' surge
            wait ;;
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
