#!/bin/sh
# Replaces the pods that are out of date, after `kubectl apply`. Any arguments are for kubectl, such as --namespace.
# The disruption budget refuses an eviction while another pod is not ready, so two nodes serve throughout.
set -eu

while :; do
    state=$(kubectl "$@" get statefulset reprise -o \
        'jsonpath={.metadata.namespace} {.metadata.generation} {.status.observedGeneration} {.status.updateRevision} {.spec.replicas}')
    read -r namespace generation observed revision replicas <<END
$state
END
    if [ "$generation" = "$observed" ]; then
        outdated=$(kubectl "$@" get pods -l "app=reprise,controller-revision-hash!=$revision" -o \
            'jsonpath={.items[?(@.metadata.generateName=="reprise-")].metadata.name}')
        ready=$(kubectl "$@" get pods -l "controller-revision-hash=$revision" -o \
            'jsonpath={range .items[*]}{.status.conditions[?(@.type=="Ready")].status}{"\n"}{end}')
        [ "$(echo "$ready" | grep -c True)" != "$replicas" ] || exit 0
        for pod in $outdated; do
            echo "{\"apiVersion\": \"policy/v1\", \"kind\": \"Eviction\", \"metadata\": {\"name\": \"$pod\"}}" |
                kubectl "$@" create --raw "/api/v1/namespaces/$namespace/pods/$pod/eviction" -f - >/dev/null || continue
            echo "replacing $pod"
            break
        done
    fi
    sleep 5
done
