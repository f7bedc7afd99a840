# A match in ten hops

## The problem

In the night of 30,000, making a match took 506 to 548 ms, against a target of 100. It takes about 25 ms on one quiet machine, so the time was in hops: a round trip there is 6 ms, and each hop also waits for a pass of a busy thread.

We traced every message and write of one match in the simulator, with 12 nodes, hops (H) of 5 ms and flushes (F) of 3. The machine that we had has no `netem`, so no real nodes were run behind a delay until the next night.

## Where the time went, and the limit

| Step | Before | Now | Why it cannot be less |
|---|---|---|---|
| The client connects, shakes hands and probes | 6 H | None, if a node has just answered it | |
| The node that is asked reads the directory | 4 H | None, for the owner's token | |
| The row is forwarded and committed | 3 H + F | 3 H + F | The name must be durable before anything has it |
| A round of hash checks, behind any that is open | 2 H + F, and up to three times that | None: it rides with the row | |
| A replica runs the row and attests; that is committed; the founders hear | 5 H + F | 3 H | One wrong directory must not found a world |
| The election | 4 H + 2 F, and often a duel | H + F | A primary must remember its epoch before it sends |
| The primary's empty entry is committed, and then its beginning logged | 2 H + F | None | |
| It reads, to learn that it is current | 2 H | None | |
| The template is fetched | 4 to 6 H, from the election on | 4 H, beside the last three rows | It must have every acknowledged write |
| The template is committed | 2 H + F, or twice that if Raft is still probing | 2 H + F | The answer says that it can be entered |
| The node that was asked hears | H, or 2 H by way of the directory's primary | The same | |
| **In all, between the nodes** | **About 27 H + 8 F** | **10 H + 3 F** | |

The client's own request adds 2 H. With no check of the directory and no election, the floor would be two commits and the ways there and back: 7 H + 2 F.

The duels were a surprise. Founders took turns to stand, 10 ms apart, which is less than a pre-vote takes on such a network. In the first night, 79 of 735 matches had their first primary only in epoch 2 or 3. In the second it was 7 of 746.

## What each change gains

The simulator's mean over 24 matches in each of nine seeds, with one change switched off at a time. The switches were temporary.

| Without | ms | The directory's entries, for 36 matches |
|---|---|---|
| Nothing | **62** | **74** |
| Proposing with no read first | 79 | 78 |
| The round in the row's own entry | 72 | 174 |
| Holding attestations until one completes a majority | 62 | 147 |
| Votes before the question | 80 | 82 |
| Fetching the template early | 77 | 77 |
| The beginning and the template in the first append | 73 | 74 |
| The first primary's serving without a read | 68 | 75 |
| Acting on attestations that are only logged | 72 | 75 |
| A replica's read without heartbeats | 67 | 74 |
| All of those | 153 | 406 |

The old code took 149 to 155 ms. One more change came after this table: the node that was asked is sent the row at its commit, and no longer at its agreement, so that its question about the start is not the last thing to arrive.
It gains nothing in the simulator, where hand-overs between actors are free, and is there because the night's logs left about 25 ms unexplained. That is not yet confirmed.

No message is new and no input has changed, so nothing waits for a revision. An old founder is asked for its vote as ever, and an old first candidate ignores votes that it has not asked for.

On twelve machines, with all but the last two changes, and beside the other work of that day, a match took **137 ms where it had taken 506.** Each figure is one night, on different machines. The nodes' logs divide it, in ms for the typical match:

| From the first primary's hearing of the row | To its copy | To its election | To having run the template | In all |
|---|---|---|---|---|
| Before | 67 | 24 | 39 | 136 |
| After | 32 | 7 | 13 | 58 |

So most of the old time was before that: in the client, the read, and the directory's own queue.

## Why each is safe

- **A request that is proposed without a read.** The directory's rule checks all that the request does, and its answer comes from this node's own copy, which is then current. A refusal may be due to a stale view, so the request begins again.
  A player's request still reads, since the rule does not check that a template is closed. So does an issued token's, since it may have been revoked.
- **A vote before the question.** It is the vote that Raft would cast for a request in epoch 1 with an empty log. A stand-in's vote counts only if it was asked for, so stand-ins take no part.
- **Attestations that are not committed.** A voter attests only committed entries, so its word is true wherever it is read. [Outboxes](outbox.md) already went by that. A new revision or era still waits for the commit, since the other actors learn of it from the executor.
- **A replica's read.** The primary and a seated replica are a majority, and Raft has the replica drop an answer from an epoch that it has left. This halves every fresh read at a replica, and not only a template's.
- **A template that is fetched early** goes by a row that is not yet agreed. Asking binds no one, and the steps are dropped if the agreed row differs, if another founder wins, or after five seconds.

## Options that were not built

| Option | Verdict |
|---|---|
| The first founder owns epoch 1, with no votes | It saves one hop, and adds a rule to Raft's argument for safety. The template's fetch would then be the longer path |
| The directory's primary asks for the template on the founder's behalf | One hop off the fetch, for a new message. It gains only together with the row above |
| A founder takes its own hashes and the primary's for agreement | It saves two hops. But a copy that has borrowed an unproven snapshot from that primary would bear out its fault |
| Spare worlds, founded ahead and named on demand | The row, and then the template, would still be two commits in a row: 8 H + 2 F. Each spare is a world to place, repair and list |
| The rule checks a token's revocation and a template's closure | It would save players and issued tokens 2 to 4 H. It changes what a logged input does |

## What a match costs

Its birth and end have no hot function. On twelve nodes the profile is flat, a quarter of it is the kernel, and the cost follows how often a node is woken. So it fell only with the entries and messages that went.

Twelve real nodes on three shared cores made six empty matches a second, which expired after 3 s, with an archive in a folder. Old and new ran in turn. A cost is what the fleet used beyond its idle cost, and includes the pings and ticks of a match's short life.

| For each match | Before | After |
|---|---|---|
| Processor time, ms | 197; 223; 208 | 171; 183; 169 |
| Packets | 927; 928; 930 | 847; 858; 867 |
| Making it: typical, ms | 56; 62; 52 | 38; 36; 33 |

**That is a sixth less, and the old target of 60 ms is still far off.** A node with no part in a match still runs and audits its two rows, in batches. That was not changed.

**The archive.** A match of 40 s made about 95 requests of the store, which was nearly full at 11 matches a second. Two causes were waste.

- Each copy of a deleted world spooled the entry that had ended it, which no archive takes. Each then took six requests to find that out, where one was meant to do.
- All three voters wrote a new world's birth and settings at the same moment, to the same keys. Its replicas now only make sure of them, when they first look at its log.

By the traces of one match before and after, that is about 25 requests fewer. The two runs had different games, and the second took a snapshot, so their totals of 99 and 85 understate it.

What is left is two writes for each segment, and the surveys, which are there to find a damaged archive. After a rollout each replica reads back the segment that has the module.
Ending a segment after a large entry would spare those bytes for two more requests, but the store took as much processor time at 2 MB a second as at 30, so requests are what it lacks.

## Wrong guesses

- [The round in the entry of its inputs](matches-eager-round.patch) had been tried and taken back, since it gained nothing on one machine. It also rode only while no other round was open, and one usually is at ten matches a second.
- We expected acting on logged attestations to save two hops and a flush. It saved half of that, because the template's fetch then became the longer path. That led to the replica's read.
- The store's 16 MB a second were taken for matches' surveys. A match reads back 60 kB, and those bytes were the rollout's.

## Checks that were changed

- **`sim --fleet` makes its played worlds first.** Its test requires that the busiest of five idle nodes sends under 5/4 as many messages with 100 worlds as with 10. Where the one played world lands decides which links are pinged often, and it was placed among the quiet ones.
  The counts a second were 170 and 218 at the start commit, with the command's own games, which is over the bound. They were 171 and 215 in the test after the first changes here, which failed. With the played world first, the command gave 225 and 237. The bound is the same.
- **`sender_makes_room_for_its_receiver`** ended once any node had loaded the receiver. In one seed of 400 that was a replica which had not yet woken the sender. It now waits for a node that had.
- **A misled directory's refusal of a quota** is an unknown outcome to its caller. In one seed of 60 of `directory_is_disputed_and_its_joiner_is_dead`, the misstep altered that call's arguments, which WEAK-6 allows.

## What stands in the way

A hop took about 7 ms on the night's machines, of which 3 are the wire. The rest is the passes that a node makes while it batches, and threads that wait for a core. Twelve such hops, the client's two included, and the hand-overs between actors come to about 100 ms.
At hundreds of nodes the directory's entries are also spaced, by 0.2 ms for each node, and a match needs two of them in a row.

Entering took 125 ms more, for the last of eight players: a connection, a handshake and two commits each. Two in three players then move to the primary, since a match's URLs do not say which that is. Neither was changed.
