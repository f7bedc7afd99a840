#!/bin/bash
# Runs slices of a fleet on 32 cores, each with some of the switches of idle-cores-switches.patch, and prints a line for each.
# Usage, in a checkout that has that patch, a release build and a folder `modules`: THIS STEP...
# No step is begun that may outlast LAST, in seconds since 1970.
export REPRISE_MODULES=$PWD/modules
out=$(mktemp -d) seed=$RANDOM
old='T_SPACE=0 T_SHED=0 T_STAY=0 T_AWAKE=0'

# Usage: run NAME CORES SWITCHES ARGUMENT...
run() {
    local name=$1 cores=$2 file=$out/$1 switches figures parts
    read -ra switches <<<"$3"
    shift 3
    [ $(($(date +%s) + 130)) -lt "${LAST:-9999999999}" ] || return 0
    env "${switches[@]}" T_TRACE="$file.trace" taskset -c "$cores" timeout -k 2 130 target/release/reprise-bench fleet-capacity "$@" \
        --seed $seed --json --binary "$PWD/target/release/reprise" >"$file" 2>"$file.err"
    figures=$(tail -1 "$file" | jq -r '[.wrong_answers, .misses, .stolen_percent, .us_per_action, .reply_p50_ms, .reply_p99_ms,
        .watcher_p50_ms, .watcher_p99_ms, .server_memory_gb] | map(if . == null then "-" else (. * 10 | round) / 10 end) | join(" ")')
    # Of each node, 4 s before its writes end: the pressure, the spacing, and how long each part is awake.
    parts=$(for trace in $(stat -c '%s %n' "$file".trace.* | sort -rn | head -3 | cut -d' ' -f2); do
        awk '{ writes = substr($5, 2); if (writes - last > 2000) print; last = writes }' "$trace" | tail -8 | head -1 |
            sed -E 's/^[0-9]+ //; s/shed[^]]*\]//; s/[0-9]+\[//g; s/[],]//g; s/ +/ /g'
    done | paste -sd'|')
    echo "$name $figures $parts"
}

for step; do
    six() { run "$step" 0-31 "$1" --node-cores 6 --players 14400 --seconds 10; }
    case $step in
        old) six "$old REPRISE_GATEWAYS=4" ;;
        idle) six 'T_STAY=0 T_AWAKE=0 REPRISE_GATEWAYS=4' ;;
        seats) six 'REPRISE_GATEWAYS=4' ;;
        new) six '' ;;
        part) six 'T_PART=1' ;;
        two-cores)
            run two-old 0-9 "$old" --players 6000 &
            run two-new 10-19 '' --players 6000 &
            run two-huge 20-29 'T_HUGE=3' --players 6000 &
            wait ;;
        others)
            run two-lean-huge 0-9 'T_HUGE=5' --players 6000 &
            run two-ticks 10-19 'T_TICK=50' --players 6000 &
            run two-new 20-29 '' --players 6000 &
            wait ;;
    esac
done
