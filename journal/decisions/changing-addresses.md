# Nodes that change their addresses

A node that had joined could move, and a founder could not: every node's `--member` overrode the directory, and the first founder dialled no one.
Five nodes in namespaces showed it (`tests/deploy/scenes.py`).

| Option | Verdict |
|---|---|
| The directory always wins, and each founder reports its own `--member` | Rejected. A `--member` is how *this* node reaches a peer, which may be through a tunnel or a proxy. A founder's own may be of no use to others |
| Everyone dials both addresses | Rejected. A node would then get round a route that its operator had chosen, as it would round the fault test's proxies |
| Only a node that has moved reports its address, dials everyone, and tries each address that it knows | Built. Nothing changes in a cluster in which no one has moved |

A founder knows that it has moved from a file with its first address. With an empty folder it cannot, and is given `--peer`.

When all five took each other's addresses at once, the two that had joined knew no good address, and no one knew theirs. Such a node now asks at its `--join` URL after five seconds,
as a retired one does. If that is gone too, no message can pass, as in [K20](../bugs/fleet/K20-a-retired-node-never-exits.md).

A second reader found one more case, in 1 of 1,000 seeds. A voter moved just before it would have heard of the primary's move, so it reached every node but the primary, and never learned the rest.
A node that has moved now asks its peers for the voters' addresses while one is out of reach (`two_voters_move_unawares`).

## The shipped files

The scenes read the unit and the manifests, and give each node only the folders that those name, a read-only root and no capabilities. They do not run systemd or Kubernetes.

- Each container now mounts only its own key, by `subPathExpr`. The machine still has all three, and every voter has the cluster's secret anyway.
- The zone comes from the pod's label. An older Kubernetes gives an empty variable, which the node used to refuse.
- `NoRestoreDetection` rang in every pod. We found no sign of a restore that needs no privilege, so the file now states that its machines are never restored.
