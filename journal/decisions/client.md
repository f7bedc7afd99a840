# The client: four verdicts, one cache, and when to leave a node

## What may be said about a call

"Refused" is a promise that the call will never run, and a game will act on it by calling again. But
a node can only speak for the attempt that it saw. After a broken connection, an earlier attempt may
still be on its way to the log through the node that the client left.

So the refusal of a first attempt is final, and the refusal of a later one is not. The client then
sends `Withdraw`, which goes through the log, and learns either that the call ran or that it never
will. The simpler choices were to call it unknown, which would make every overload after a failover
look like lost data, or to retry until it runs, which ignores the node's plea to back off.

A call's id is its sequence number, also across sessions. Gaps are allowed, so a new session simply
starts at the next number, and there is no table from one to the other.

## A row for each query, not a count

The obvious cache keeps one copy of a row, with a count of the queries that hold it. It is wrong here,
as we found on paper before writing it. Changes are encoded once for each query and carry only the
columns that changed, and a delta covers many transactions. If a row goes from 1 to 2 to 3, and leaves
the second query at 3, the delta says "first query: 2, then 3; second query: 2, then remove". A shared
copy ends at 2. So each query has its own copy, held inline in one entry, and callbacks come from
comparing each touched row before and after the whole update. The same comparison makes a row that
moves between two chunks an update, and a full reload only its differences.

With 5,000 players in one process, the load generator used 5.3 cores for 1.6 million deliveries a
second. In a profile the cache was about 35% of its time, with the first look-up of each row the
largest part at 14%, and the kernel was 33%. We take the look-ups to be waits for memory, since no
player's rows stay in the processor's cache between updates, but did not count the misses.

## Leaving a silent node

A paused node closes nothing, and a player may wait 500 ms in all. The client pings after 80 ms and
leaves after 200, but only while it is owed something. Any byte counts as life, even part of a frame.

With the busy world's 5,000 players, on a busy 32-core machine, we froze the primary for two seconds.
Its 1,696 players each moved once and nobody else moved. The longest wait was 502 ms, p99.9 was 436 ms,
and every reply and sampled view was right. That was one run. Only 200 ms of it is the time-out, so the
rest must be found in restoring 49 queries for each of them: nodes parse each one afresh.

## What went wrong

**Short time-outs feed an overload.** When builds beside it raised the load average to between 60 and
90, the nodes got about a core each. Players left them as silent 88,781 times in one run, and replicas
sent them away as lagging 59,375 times, each move costing another restored view. Doubling the time-outs
while every node seems slow did not stop it. No reply or view was wrong in that run, but nearly half of
the actions were missed. A world that is short of processor time needs moving to cost less, or to
happen less; this is not solved.

**The model was wrong before the database was.** One starved run showed 21 "wrong answers", and the ten
that it printed were all true: a refusal that is lost with its connection comes back as `superseded`
once a later call has run. Three more showed up to 649,146, and we had kept only the totals. We guessed
that the model did not know that a player who is gone for five seconds is taken off the map, and froze
a node and its players for nine: 10,266 wrong answers, and none once the model allowed for it. Squeezing
the nodes onto two cores for 15 s then gave 23,814 moves, 194,804 misses and nothing wrong.

**A simulated player could not get up.** In a starved run an action wrote 0.6 rows on average instead
of 2.6. Reading the code showed a likely cause: after one refused step, all those sent behind it are too
far, and each failure sent the player back to start again, spoiling the fresh start as well. Now only a
step sent after the last restart can cause another.

## A refusal that was lost

A node refuses call 5, lets call 6 through, and the connection breaks before the client reads either
answer. It repeats both, and the world says of 5 that it is `superseded`. The protocol lists that code
as final, so a game gave up on a call that had only met a busy moment. Our own benchmark had learned to
excuse it, which hid the fault.

| Option | Against |
|---|---|
| Send the call again under a new number | It runs after call 6. A step that is replayed late walks the player backwards, and calls are promised to run in order |
| Log each refusal, so that a repeat gets the real reason | A node refuses calls because the log is too busy |
| Let no call pass a refused one until the client has heard | One refusal stalls a session for a round trip, and every client must learn a new rule |
| **The client reports `unavailable`** | The first reason is lost. If that was final, the game learns so on its next try |

With the last, the game sees what it would have seen had the connection held: a passing refusal, of a
call that never runs. The simulator and the benchmark now fail if a game is ever shown `superseded`.
