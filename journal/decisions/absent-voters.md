# A reboot beside an absent voter

One machine died, another rebooted 45 s later, and the world waited for `reprise node lost`. After the loss of a zone, one reboot stopped 9 of 30 worlds.
etcd, TigerBeetle and CockroachDB go on, because they trust a disk not to be an old image. We do not.

## What cannot be had

Suppose that a and a rebooted b may go on without c, and also that b and c may go on without a. Then a cannot tell an honest reboot from this: b and c
commit, c dies, and b is rolled back. So every design gives up the second to get the first. The choice is only when, and for how long.

## The options

| Option | Gains by itself | Costs | |
|---|---|---|---|
| Count the absent seat as agreeing | Every case | A committed entry, found in 29,470 states (`absent-seat-agrees`) | Rejected |
| Give the seat up after 2 to 3 s | Any reboot after that | Three entries and a call to the directory for each world, each way. The third cannot stand in until it is seated again | Built |
| One pledge for each node, to shun the absent one | The same, with no entry for each world | A new safety argument, and the same loss of the third | Not built |
| A note for each node | A clean reboot at once | One record and two messages, however many worlds. A restart becomes a reboot if the keeper dies | Built |

[An earlier trial](lives.md#should-the-survivors-drop-a-long-absent-voter) rejected giving up seats, since at 3 s it saved no calls on an operator. That is still so in the simulator:
16 of 300 seeds needed one before, and 16 of 300 after, though 47 gave up a seat and 62 spent a note. Its storms end in a power cut with a machine lost at once, which neither rule helps.
The scenes that operators meet are in `crates/cli/tests/cluster/reboots.rs`, and need no command now.

A seat goes only if the directory also lists its node as down, or one cut link would cost a seat each time that the primary moved. Worlds are spread over 64 moments
in one second by their ids.

The simulator then found a world that had stopped at a poison input, and never got its third seat back, since only a copy that served asked for one. One that has stopped at an input now asks too.

## When to give a seat up

Giving it up after three seconds, whatever the reason, stranded two intact nodes ([B201](../bugs/replication/B201-returned-voter-has-no-seat.md)). We tried to refute the argument above in two ways, and both failed.

- *With two seats, b has every write, so it could go on with a.* But c then cannot trust a rebooted b, which may have done that and been rolled back.
- *c trusts a rebooted b only for some minutes, and b goes on with a only after longer.* That makes safety rest on clocks, and makes a wait for longer than a reboot takes.

So the choice is when. The three rules are settings of one binary, and [a script](absent-voters-compare.py) ran each on three real nodes through the same fifteen pairs of faults, once each.
The second fault came ten seconds after the first. When c died, a came back. The figures are the seconds until b confirmed a write, which was tried five times a second. "Waits" is none in 25 s. No write was missing in any run that served.

| a is | And then | Always at 3 s | Never | At 3 s if silent, else 10 min |
|---|---|---|---|---|
| Killed | c dies | Waits | 0.21 | 0.21 |
| Killed | b loses power | 0.22 | Waits | Waits |
| Killed | b is stopped, and later reboots | 0.29 | 0.21 | 0.22 |
| Stopped | c dies | Waits | 0.23 | 0.21 |
| Stopped | b loses power | 0.22 | Waits | Waits |
| Stopped | b is stopped, and later reboots | 0.37 | Waits | Waits |
| Paused | c dies | Waits | 0.21 | 0.21 |
| Paused | b loses power | 0.21 | Waits | Waits |
| Paused | b is stopped, and later reboots | 0.32 | 0.3 | 0.21 |
| Cut off | c dies | Waits | 0.21 | Waits |
| Cut off | b loses power | 0.21 | Waits | 0.28 |
| Cut off | b is stopped, and later reboots | 0.25 | 0.23 | 0.47 |
| Without power | c dies | Waits | Waits | Waits |
| Without power | b loses power | 0.43 | Waits | 0.21 |
| Without power | b is stopped, and later reboots | 0.22 | 0.25 | 0.22 |
| **Waits in all** | | 5 | 6 | 6 |
| **Of those, for a machine that is dead or out of reach** | | 5 | 2 | 2 |
| **Of those, for a machine that had been gone for any length of time** | | 0 | 2 | 0 |

The count of waits hardly differs. What differs is what they are for. Under "never", one dead machine makes every later power cut an outage, until someone declares it lost.
We chose the last. The wait that it adds is for a process on a machine that is up, which a supervisor or an operator can start. The wait that it removes was for a machine that had died.
A knock is a TCP connection, after half a second and then ever more seldom. A seat goes only once a knock has gone unanswered for 1.5 s, so a busy machine errs towards keeping it.

With that rule, two older outside scenes were run again. In one a machine dies, and another reboots 45 s later. In the other one zone of three, among nine nodes, dies, and a node reboots eight seconds later.
Neither needed an operator, and none of their 8,143 and 12,667 confirmed calls was lost or ran twice.

A second reader found that the argument stands only for three nodes alone. A witness outside them, such as the archive, could let exactly one of the two courses win. Letting only c go on with a, and only b reboot, would heal half of each case.
Neither has been modelled or built. That reader also noted that a node which exits because its disk has failed cannot simply be started, and keeps its seat for the ten minutes unless it is declared lost.

## The note

The design had the note be the log's last frame, erase the mark, and revive the old life. None of the three was needed.

- The life is silent from the note on, so any log that has the note has everything. Upkeep may add frames after it.
- A log with a note ends its life as it is opened, so the mark can stay.
- Reviving the old life would have made a node wait for its keeper before it could start. It starts as an ordinary new life, and is counted in its predecessor's place once the keeper agrees.

Giving the note to both peers would let two lives from one image each spend it. So if the keeper is the machine that dies during the reboot, the world still waits.
Leaving a note at every stop would make two nodes of a stopped cluster wait for the third, which they do not today. So it is left only when the mark is likely to go, or a voter is absent.

| Search | States | |
|---|---|---|
| `absent-and-reboot`, `absent-and-old-disk`, `absent-and-back` | 20,365; 365,285; 3,584,911 | Hold |
| `clean-reboot`, `note-and-old-disk`, `note-and-twin`, `note-and-absence` | 23,301; 835,462; 5,883,006; 2,519,378 | Hold |
| The six walks, now with notes | 50 million steps | Hold |
| Two notes and two rollbacks | Stopped after 100 s on 8 threads | Left to the walks. `two-notes` has one rollback |
| `note-not-logged`, `note-spent-twice`, `life-outlives-note` | 113,589; 278,542; 46,150 | Each loses a committed entry |
| `heir-ignored` | 2,234 | Makes no progress |

## What a second reader found

- **Two seats could not settle a dispute.** If the two survivors differed, the third came back, saw the dispute, did not serve, and so never asked for its seat. Its attestation was
  in the log, but counted for nothing. It now asks, and a change of voters has the disputed round judged again.
- **A seat was given up beside a stand-in.** That change could not commit, and once the absent voter was back it kept the two seated lives from going on alone. Both survivors must now hold their seats.
  It was one of five failures in 1,300 seeds. The others were the simulator's: its operator gave up on a poisoned world with two seats (twice), it wanted three seats of a forced election, and it missed a link that a peer's restart had taken down.
- **A survivor may die while the seat is being given up.** The world then rightly asks for `node lost`, which the simulator's operator did not give, since it did not count the leaver as a second disk. That was one seed in 200 more.
- **A rewind took an unseated voter for a read copy,** and could take a forwarded status for that of the node that it had asked.
- **`restore --all` revived deleted worlds.** A world's end is not archived, since a restore must be able to run every entry. Each voter now writes an empty file once the end is committed,
  as it does for a closed world, and the deletion waits for that. A forced deletion still leaves none.

## What still waits

R17 does, unless the reboot is clean: its change is already joint, and only undoing that would free it. A zone that is declared lost has its disks barred, as one node has.
Letting them back as learners, and a switch that trusts disks, are not built.

We looked again at R17, R19, K20 and N96. Each rests on two runs that the nodes cannot tell apart, and we found no fault in those arguments.
Giving up the leaver's seat before seating the joiner does not help R17: the joiner may then die as one of three voters, just as another loses power.

## Thousands of worlds

Six nodes in three zones had 4,000 sleeping worlds and one that was called a hundred times a second. This is one run on a busy machine, with disks in memory.

| | Until every world had its seats | Processor time of the four survivors | Their memory | The calls: p99, longest |
|---|---|---|---|---|
| Calm, while the worlds are listed twice a second | | 2.6 s in 4.1 s | 710 MB | 30, 40 ms |
| A zone is lost | 3.5 s, for two | 8.1 s | 819 MB | 87, 213 ms |
| It returns, rebooted | 3.8 s, for three | 21 s | 1,061 MB | 943, 1,040 ms |

So giving up a seat costs about 1.5 ms for each world, and the last goes half a second late. Taking the seats back costs three times as much, and that is what players feel.
