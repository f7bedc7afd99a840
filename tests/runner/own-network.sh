#!/bin/sh
# Runs a command in a network namespace of its own, which has nothing but loopback.
# Nextest starts each test on real nodes this way, so that no test can take or reach another's ports.
PATH=$PATH:/usr/sbin:/sbin
loopback='ip link set lo up'

if unshare --net sh -c "$loopback" 2>/dev/null; then
    exec unshare --net sh -c "$loopback"' && exec "$@"' sh "$@"
fi

# Anyone but root needs a user namespace too. Its rights only bring loopback up, and the command has none of them.
without_rights='setpriv --inh-caps=-all --ambient-caps=-all'
if unshare --map-current-user --keep-caps --net sh -c "$loopback && $without_rights true" 2>/dev/null; then
    exec unshare --map-current-user --keep-caps --net sh -c "$loopback && exec $without_rights"' "$@"' sh "$@"
fi

echo "This test shares the machine's network. One of its own needs user namespaces, unshare, setpriv and ip." >&2
exec "$@"
