#!/usr/bin/env bash
# Gathers what each machine of a launch night needs: the two programs, the game's module and a new cluster's secrets.
#
# Usage: kit.sh KIT [FOLDER OF THE PROGRAMS]
set -euo pipefail
root=$(dirname "$0")/../..
kit=$1 programs=${2:-$root/target/release}

mkdir "$kit"
for program in reprise reprise-bench; do strip --strip-debug -o "$kit/$program" "$programs/$program"; done
"$programs/reprise" build "$root/examples/lanternfall-regions" --out "$kit/game.wasm"
"$kit/reprise" --json cluster secrets "$kit/secrets.json" | jq -r .token > "$kit/token"
