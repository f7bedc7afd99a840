# Read copies

A read copy replays a world and serves players, and has no vote. They had to come and go while the
world runs, without putting the directory on an action's path.

## Who tells the primary

The plain design has each voter read the list of copies from the directory, and make them Raft learners.
I dropped it on paper, for two reasons. A voter whose directory lags would starve a healthy copy. And a
primary remembers how far each copy has come, and Raft takes a rejection below that for a stale one. A
copy that is dropped and added again before the primary notices would never be sent its first entry.

So the directory speaks only to the node that holds the copy, and **the copy asks the voters**, with a
nonce for each of its lives. It heeds a voter only after the echo. All three keep the list, in memory, so
a new primary needs no round trip. Links work the same way: a voter takes a call from any node that
has the secret, and forgets it after two seconds of silence. Voters need the directory for none of it.

## Smaller decisions

- **The log goes before the snapshots.** I first wrote it the other way round. The simulator's rule that
  a trimmed log always has a good snapshot showed that this order is simpler: an empty log at a restart
  means "sweep the files", and the log's format needs no new record.
- **A dropped copy keeps its executor**, empty. The counters that tell an old state's news from a new
  one's live there, and a second life that counted from zero would be ignored by the gateways.
- **The copy says when it is ready**, in the directory. Otherwise clients would be sent to a node that
  needs minutes to load.
- **Clients spread themselves.** Told of a new list, each draws one node and moves only if that one is
  new. No server counts anything, and no one moves between two old nodes.
- **Redirect, not forward.** Forwarding HTTP would need a second kind of peer message, and links between
  nodes that have none. The price is that most HTTP clients drop the token at a redirect.

## On separate machines

**Read copies did not raise `capacity` here, because no size that I tried held its limits**, not even
300 players on three nodes. They did cut the wait under load, by less than I expected.

Seven servers of 2 cores (AMD EPYC virtual machines, whose speeds vary), and twelve load generators of 3
cores or more, each running `./x bench share`. An idle TCP round trip took 0.7 to 1.1 ms, and a flush 0.6 to
1.0 ms, not slowed. 20 MB of state, a fresh cluster for each run, and one run of each. Times are in ms: the
median generator's p50, and the worst one's tails. Shares check no answers. About 24 to 36 players watched each
move, counting moves alone against all actions.

| Players | Read copies | Seconds | Reply p50 | p99 | p99.9 | Watcher p99 | Misses |
|---|---|---|---|---|---|---|---|
| 300 | 0 | 12 | 4.7 | 16 | 25 | 24 | 0 |
| 600 | 0 | 12 | 7.2 | 27 | 38 | 39 | 0 |
| 600 | 2 | 12 | 6.3 | 30 | 43 | 38 | 0 |
| 600 | 4 | 12 | 7.1 | 37 | 53 | 42 | 0 |
| 1,200 | 0 | 20 | 16 | 56 | 312 | 62 | 0 |
| 1,200, on another file system | 0 | 20 | 13 | 45 | 59 | 52 | 0 |
| 1,200 | 4 | 12 | 10 | 48 | 231 | 49 | 0 |
| 2,100 | 0 | 20 | 36 | 110 | 171 | 105 | 0 |
| 2,100 | 4 | 20 | 19 | 73 | 215 | 77 | 0 |
| 3,600 | 4 | 20 | 48 | missed | missed | 299 | 4,478, and 508 reconnections |

The machines' traffic goes through tunnels in user space, which run ahead of our threads. With 1,200
players on three nodes, the tunnel's process took 0.4 of a core on each server, a system process that
seemed to carry its traffic 0.3 more, and Reprise 0.45. Some thread was waiting for a core half of the
time. My first three runs used one generator, whose tunnel was at a whole core with 2,000 players; they
were cut off before they gave figures, and are why `share` exists.

I had expected fan-out to be the limit. But Reprise took 0.31 of a core for 300 players and only 0.47
for 2,100, and going from three nodes to seven at 2,100 took it to 0.45. So most of the cost is one that
every copy pays. I guessed that it was a message and a flush for nearly every action, and raised
`entry_gap` from 0.2 to 2 ms. The guess was wrong, or not enough: the cores did not fall.

| Players, 2 ms gap, 12 s | Read copies | Reply p50 | p99 | p99.9 | Watcher p99 | Misses |
|---|---|---|---|---|---|---|
| 600 | 0 | 8.6 | 25 | 33 | 33 | 0 |
| 2,100 | 0 | 51 | 133 | 175 | 127 | 0 |
| 2,100 | 4 | 19 | 60 | 76 | 63 | 0 |
| 3,600 | 0 | the players had not all got in when the run was ended | | | | |
| 3,600 | 2 | 65 | missed | missed | 363 | 12,230 |
| 3,600 | 4 | 59 | missed | missed | 371 | 3,716 |

I have no profile of that shared cost. Two cores were the wrong size: with the tunnel, too little is left
for fan-out ever to be the limit. The next try should have four or more, and profile one read copy.

One more run was checked, from one generator: `busy-world` with 700 players and 100 MB. Four copies were
added during it, and served 1.4 to 1.8 s later. Twelve seconds after the order, the six nodes that I
counted had 82 to 113 sockets each. Then one copy was removed, and its 103 players moved. There were no wrong
answers in 131,986 actions and no misses, and the longest wait was 106 ms.

## On larger machines

The next try had seven 4-core servers and eight 4-core generators, with round trips of 1.1 to 1.2 ms between them.
Flushes were not slowed. 20 MB of state, a fresh cluster and 10 s for each cell, at "Announce a turn's first actions sooner,
and its last in larger runs". Each cell is the worst generator's reply p99 and watcher p99, in ms. Shares check no answers.

| Players | No read copies | Two | Four |
|---|---|---|---|
| 2,000 | 30, 44 | | 17, 35 |
| 3,500 | 29, 39 | 17, 34 | 16, 33 |
| 4,250 | 40, 54 | | |
| 5,000 | 39, 55, and again 288, 334 | 22, 38 | 18, 35 |
| 6,500 | | 74, 95 | 27, 42 |
| 8,000 | | collapsed | collapsed |
| 9,500 | | | collapsed |

With watchers held to 50 ms, three copies took 3,500 players, five took 5,000 and seven 6,500. That is growth, and less than
in proportion: every copy replays every action, and the tunnel still took more of each machine than we did. No run
reached the standard set-up's 10 ms for replies. The second 5,000, and everything from 8,000, ran while the hosts were taking up
to 9% of the machines' time, against 2% at most for the first; we have no profile of the collapse.

## What the simulator found

It adds and removes copies, and has nodes join and retire, in a third of its seeds. In about 4,000 runs it
found no fault in read copies. The new draws did turn up two elsewhere: the election of a stopped copy
went unreported, and a wrong snapshot could spread ([simulator-bugs.md](../runs/simulator-bugs.md)).
