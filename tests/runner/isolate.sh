#!/bin/sh
# Runs a command with a network that has nothing but loopback, and with process ids of its own.
# Nextest starts each test on real nodes this way, so that no test can take or reach another's ports. Nor can it signal
# another's processes: the nodes' threads use up a machine's 32,768 ids within a minute, so a dead node's is soon reused.
PATH=$PATH:/usr/sbin:/sbin
namespaces='--net --pid --mount-proc --kill-child'
# A node with one of the first 16 ids takes itself for a container's main process, so those are used up.
# shellcheck disable=SC2016
prepare='ip link set lo up && for _ in $(seq 16); do (:); done'
# The shell stays as the first process, and reaps the nodes that outlive their parents.
run='"$@"; exit'

# shellcheck disable=SC2086
if unshare $namespaces sh -c "$prepare" 2>/dev/null; then
    exec unshare $namespaces sh -c "$prepare && $run" sh "$@"
fi

# Anyone but root needs a user namespace too. Its rights only bring loopback up, and the command has none of them.
namespaces="--map-current-user --keep-caps $namespaces"
without_rights='setpriv --inh-caps=-all --ambient-caps=-all'
# shellcheck disable=SC2086
if unshare $namespaces sh -c "$prepare && $without_rights true" 2>/dev/null; then
    exec unshare $namespaces sh -c "$prepare && $without_rights $run" sh "$@"
fi

echo "This test shares the machine's network and process ids. Its own need user namespaces, unshare, setpriv and ip." >&2
exec "$@"
