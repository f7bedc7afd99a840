# Only an order founds a cluster

**The problem.** Founders that were all empty founded a cluster unless one had a note of an earlier founding or `--found never`. New pods with read-only secrets have neither, and look exactly
like a first start. So unmounted volumes gave a second, empty cluster that answered 404 for every world (K22).

**The rule.** What no node can know, an operator says: `reprise cluster init`.

| Question | Chosen | Instead of |
|---|---|---|
| A flag or a command | A command | A flag stays in a file and is obeyed at the next accident. `--found ID` was used up, but `--found first` was not |
| Is the order kept until the founders meet? | No. It is carried out or refused, and the command repeats it for 60 s | A kept order could fire long after, when the operator has gone to look for the disks |
| Who takes it | The first founder, which the command finds by a survey | Any founder: two commands at once would draw two ids |
| A repeat | Changes nothing, and exits with 3 (`already_founded`), where a failure exits with 1 | Success would hide from the operator that the cluster is not the new one that they expect. It first exited with 1 and `superseded`, just as when a founder remembers a lost cluster, so no script could tell all-is-well from all-is-gone |
| The notes | Stay, and make the order need `--replace` | Without them, a deployment that runs `init` each time is as unsafe as before wherever a note could have told |
| `--found` | `never` is accepted, and any other value is refused with the command's name | Removing it: the shipped `node.toml` had `found = "never"`, so existing nodes would not start. Ignoring it: a script with `--found first` would wait for ever |

A lone founder used to exit when it was empty and had a note. It now waits, since it must be there to take the order.

**What is left.** New machines with no notes still cannot refuse an `init` that a script sends by mistake. Do not run it from a node's start-up.

**In the simulator** the order shifts every seed. Of 300 storms none failed. One directed seed then did, by a fault of the simulator's own: when a corrupt executor panicked and its successor was given
a state in its first turn, the copy stayed marked as corrupt for ever. The mark now ends at the panic, so that copy is checked again.
