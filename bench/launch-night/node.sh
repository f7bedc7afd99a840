#!/usr/bin/env bash
# Runs one node of a launch night in the foreground. Each start counts as a reboot.
#
# Usage: node.sh KIT FOLDER INDEX HOST...
#
# KIT is from kit.sh, and FOLDER is for the node's data. The HOSTs are those of all the nodes, of which this is number
# INDEX, from 0. Its zone is INDEX modulo 3, unless REPRISE_ZONE says otherwise. It trusts every address, and archives
# to REPRISE_ARCHIVE if that is set. Players have signed tokens, and only those who cross between worlds are guests.
set -euo pipefail
kit=$1 folder=$2 index=$3 hosts=("${@:4}")
# shellcheck source=bench/launch-night/addresses.sh
source "$(dirname "$0")/addresses.sh"

place=(--join "$(url $((index % 3)))" --url "$(url "$index")" --peer "$(peer "$index")")
if ((index < 3)); then
    place=()
    for founder in 0 1 2; do place+=(--member "n$founder,$(url $founder),$(peer $founder)"); done
fi
[[ ${hosts[index]} == 127.* ]] && address=${hosts[index]} || address=0.0.0.0
export REPRISE_ZONE=${REPRISE_ZONE:-zone$((index % 3))}

ulimit -n "$(ulimit -H -n)"
rm -rf "$folder/mark"
mkdir -p "$folder/mark"
exec "$kit/reprise" node --name "n$index" --data "$folder/data" --mark-dir "$folder/mark" --secrets "$kit/secrets.json" "${place[@]}" \
    --listen "$address:$((first_port + index))" --peer-listen "$address:$((first_peer_port + index))" \
    --tls "$kit/tls" --issuer studio --audience game --issuer-keys "$kit/issuer-keys.json" \
    --guests allow --trusted-networks 0.0.0.0/0
