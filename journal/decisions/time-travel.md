# Time travel

The log has no outcomes and no changes, so every tool here is a replay. They share one `Playhead`, which feeds the
world's own `apply` one input at a time. The world gained one branch for them: if its `Output` has a transcript,
each transaction is written into it.

## Stopping anywhere

A tick runs up to 256 timers under one input, and the transaction before a bad one is often among them. Undoing
the later changes would have left counters and sessions wrong, and the hash with them. So a replay can tell the
world's clock where to halt.

## Bisecting

Halving needs a condition that stays true, and a duplicated item may be burned a minute later. Testing after every
transaction misses nothing, but a scan of 10,000 rows costs as much as dozens of transactions. So the stride follows
the query's own count of rows read: an indexed query is tested at every state that touches its tables, and a scan
once for each 256 rows' worth. The writes in between are kept, and halved over frozen views, with no reducer run again.
In the test with 10,000 accounts, the exact transaction among 450 is found in under 50 tests. The answer says whether
every state was tested, because "the first" is a claim that must be earned.

## Replaying with other code

A publish takes a position, and both session ids and random numbers come from positions. So the candidate is swapped
in without one, and its position is set to the recording's before each input. Otherwise one more timer would
have sent every later call to a session that does not exist.

The first version let the two worlds run freely, which seemed the honest thing. On the planted duplication bug it
reported that **2,876 of 6,736** transactions would have gone differently. Two were thefts. The rest followed from one
refused offer, which shifted every later offer's id, so that recorded players accepted the wrong ones. That is no way
to judge a fix. With `--isolate` the candidate is made again from the recorded state after each difference, and the
same story reports **2** (of 6,031, in a later run). Both are kept: only the free run can say how the tables would have ended up.

## Trusting the replay

The log already holds each copy's hashes, four times a second. An archive does not say who the voters were, so the
rule is simpler than a node's: one copy that agrees with the replay bears it out, and two that agree against it refute
it. That catches a segment with a good checksum from the wrong history, and a binary that no longer runs the past as it ran.

## Reading a running node's folder

`reprise fork --data` once failed on a busy machine, with "the pack is damaged: it is missing". The node had replaced its snapshot between
our reading the manifest and our opening the packs, which a comment had allowed for and the command had not.

Trying again would never finish on a large world, whose snapshot takes longer to load than to be replaced. Asking the node to keep its files
would let a reader that hangs fill its disk, and hard links need leave to write in its folder. So the reader opens all of the world's snapshot
files at once, and lists them again until nothing has changed. A removed file stays readable while it is open. The node frees such files a
little at a time by cutting them short, so it now leaves alone one that is locked. The log's own segments are not held in this way, and the log is read first. So the
race is much narrower, and not closed: the command can still fail on a node that replaces its snapshot just then, and must be run again.
