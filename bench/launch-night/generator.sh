#!/usr/bin/env bash
# Runs one generator of a launch night, once every node is up. The first also founds the cluster.
#
# Usage: generator.sh KIT FOLDER NUMBER OF HOST,HOST,... --seed SEED [FLAG...]
#
# It saves its results in FOLDER, for `reprise-bench launch-night --add`. Each player takes an open file.
set -euo pipefail
kit=$1 folder=$2 number=$3 of=$4
IFS=, read -r -a hosts <<< "$5"
# shellcheck source=bench/launch-night/addresses.sh
source "$(dirname "$0")/addresses.sh"
REPRISE_TOKEN=$(< "$kit/token") REPRISE_BENCH_ISSUER_SECRET=$(< "$kit/issuer-secret")
export REPRISE_TOKEN REPRISE_BENCH_ISSUER_SECRET

# The command exits with 3 if the cluster has been founded before.
((number > 0)) || "$kit/reprise" cluster init --url "$(url 0)" || (($? == 3))
count_nodes() { "$kit/reprise" --json node list --url "$(url 0)" | grep -o '"up":true' | wc -l; }
until (($(count_nodes) == ${#hosts[@]})); do
    ((SECONDS < 300)) || { echo "not every node has come up" >&2; exit 1; }
    sleep 1
done

urls=$(for index in "${!hosts[@]}"; do url "$index"; done | paste -s -d ,)
exec "$kit/reprise-bench" launch-night --url "$urls" --module "$kit/game.wasm" --number "$number" --of "$of" \
    --save "$folder/generator-$number.json" "${@:6}"
