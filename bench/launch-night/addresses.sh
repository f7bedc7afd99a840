# shellcheck shell=bash disable=SC2154
# Where the nodes on `hosts` are. Each has ports of its own, so that several can share a machine.
first_port=${FIRST_PORT:-7000}
first_peer_port=$((first_port + 500))
export REPRISE_AUTHORITY=$kit/tls/authority.pem

url() { echo "https://${hosts[$1]}:$((first_port + $1))"; }
peer() { echo "${hosts[$1]}:$((first_peer_port + $1))"; }
