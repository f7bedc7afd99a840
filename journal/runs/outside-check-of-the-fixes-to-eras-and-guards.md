# The outside check of the fixes to eras and guards

It covered 9491d3a78, 759cb675f and cd6ef9da8, on real nodes of a debug build, beside the last release, 2f4e801e. It had a quarter of an hour, on a machine that was heavily loaded.
No run lost an acknowledged write that the operator had not given up. Each find showed at least twice, and its control passed.

## Finds

### B9951. Failed timers keep worlds from waking on a node that has room

**Caused** by the fix of B9001. It stops worlds, and takes an upgrade of a node that holds many failed timers.

On 2f4e801e, a world gathers 210 MiB of failed timers, on a node of 900 MB. The node is then upgraded.

| What is played | What follows | The node's real memory |
|---|---|---|
| That world | Two tiny sleepers do not wake: "this node has no memory to load the world" | About 300 MiB |
| One tiny world | The world with the timers does not wake. `timers list` is refused too | About 100 MiB |

On 2f4e801e every world wakes. So it does if the timers succeed.

**Cause.** `FAILED_TIMER_COPIES` counts the timers four times, in `unweighed_bytes`. That also goes into the claims of the queue for memory, and into what a sleeper reserves. The fix's page names only a full node as its cost.
The extra copies could be counted once for the whole node, or for caps alone.

### B9952. Idle connections keep a node from passing calls on

**Missed** by the fix of B9005. It takes plain use, at the limit on open files.

Idle connections hold every file of a node that has no copy of a world. All 20 calls for that world get 503, "this node has too many connections".
On 2f4e801e they failed too, but so did `/v1/health`. That now answers 200, so a balancer would keep using the node. With 100 idle connections no call fails.

**Cause.** `accept` frees one file, and the newcomer takes it. `link_to`, in `forwarding.rs`, needs another, and `take_socket` closes no idle connection.

### B9953. A refused `node lost --accept-loss` leaves a floor behind

**Caused** by the fix of B9702. It takes a lost node and an old disk, during a rolling upgrade.

The command tells the upgraded voter of the archive's end. It then fails at the voter that runs 2f4e801e, and says "no node was declared lost".
If the operator turns to the last release's command, that succeeds, and the directory has no primary. `recover --accept-loss` changes nothing. Without the first command the directory serves.
The way out is to upgrade that voter and repeat the command, which no message says.

**Cause.** `Lost::stop` tells the voters one by one, and nothing takes a floor back. With a floor at only one of two voters, the world neither goes on nor counts as stopped.

### B9954. `node lost --accept-loss` does not say what the directory gives up

**Missed** by the fixes of B9702 and WARN-7. It takes a lost node and an old disk.

- A world that only the lost part of the directory listed is gone. The command does not name it, or the life to restore, and no later `recover` does. 2f4e801e is as silent.
- From a shell that cannot read the archive, a closed world is open afterwards. The command says only that the lost changes "may have" closed worlds. Where the shell can read it, the world is closed again.

When `recover` accepts the same loss, it names the first, and warns of the second.

**Cause.** `revive` drops `progress.directory` and the accounts, which `Recover::report` would have printed.

## What held

- **Eras.** Eight of twelve worlds and the directory lacked archived writes, on nodes that let a world sleep after a second. Exactly those began an era, in 3.5 s. Their later messages each ran once, and outlasted restarts and a new third node.
- **A floor that is forgotten.** An unrelated node was down, so the command left a world stopped. Its voters were restarted. They forgot the declaration along with the floor, so the world waited, and did not go on in its old era.
- **Slow disks.** Flushes took 100 or 400 ms, through clean stops, kills, pauses, stalls of one disk or all, and ordered failovers. A third run had 30 ms, and upgraded two nodes as they restarted.
  Of 7,618 acknowledged keyed calls, none was lost or ran twice. No refused call ran, and none of 2,411 reads was stale.
- **Making room.** 500 callers kept connections to a node with room for 385. In each of four runs, 2 to 7 of about 8,000 calls met the closing of their connection, and none of those ran. 2f4e801e cut off about 1,950.
- **A voter whose files are all busy.** Another node passed 3,000 calls and imports of up to 1.5 MB to the other voters, and none failed.
- **Ordinary matches.** A node of 300 MB took 86 matches of a small TypeScript module. The release build of 2f4e801e took 91.
- **Clocks.** The finders' scenes of B8202 (`dead`) and B9981 pass.
- **Tests.** The parts of the change that were read only add tests, or make them stricter.

## Leads

- In two of the four runs with 500 callers, 268 and 385 calls on new connections got 504, and had run once. The machine was at its busiest. It did not repeat, and the cause is unknown.
- A body over 2 MiB is streamed, so it cannot go to a second voter. A full voter now accepts the connection and answers 503, where it used to be passed over. This showed only with bodies that were too large anyway.
- `/v1/health` passes on a node whose files are all busy, as read.
- A sleeper's fourfold failed timers also count as its need of disk, as read.
- `sync_found_files` only warns of an error, and may use up the one report of it that the log's own sync would have had. Its cost at the start of a node with thousands of worlds was not measured.
- Not tried: a real store, `node lost --zone`, power cuts after a copied folder, B9706, the dropping of log lines, WebSockets and TLS on a crowded node, and cuts of the network.
