#!/usr/bin/env bash
# Gathers what each machine of a launch night needs: the two programs, the game's module, and a new cluster's secrets,
# certificates and key for signing in.
#
# Usage: kit.sh KIT HOST...
#
# The HOSTs are those of the nodes, in order. PROGRAMS may name another folder than target/release.
set -euo pipefail
root=$(dirname "$0")/../..
kit=$1 hosts=("${@:2}") programs=${PROGRAMS:-$root/target/release}

mkdir "$kit"
for program in reprise reprise-bench; do strip --strip-debug -o "$kit/$program" "$programs/$program"; done
"$programs/reprise" build "$root/examples/lanternfall-regions" --out "$kit/game.wasm"
"$kit/reprise" --json cluster secrets "$kit/secrets.json" | jq -r .token > "$kit/token"

names=()
for index in "${!hosts[@]}"; do names+=("n$index=${hosts[index]}"); done
"$kit/reprise" cluster certificates "$kit/tls" "${names[@]}" > /dev/null
head -c 36 /dev/urandom | basenc --base64url | tr -d '\n' > "$kit/issuer-secret"
jq -n --arg key "$(basenc --base64url -w 0 "$kit/issuer-secret")" '{keys: [{kty: "oct", alg: "HS256", k: $key}]}' > "$kit/issuer-keys.json"
