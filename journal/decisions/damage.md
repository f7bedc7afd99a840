# Damaged logs: a hole, and not a cut

An outside review flipped one bit in each of three logs, in different entries, and cut the power. Every entry was still
on two disks, and the world served 892 of 2,000 acknowledged calls. Each node had cut its log at its first bad frame,
and said so only at `INFO`. Nothing read a log back while its node ran, so such bits could gather for months.

With voters as lives the same fault would stop the world, since three copies would count as harmed. That is better, but
it needs an operator to accept a loss that has not happened. The bytes of what we built are in `docs/internals/formats.md`.

## What a lost frame takes with it

One log serves all of a node's worlds, and a frame mixes entries with votes, commit indexes and configurations. A
node that cannot read a frame does not know whose it was, or whether it held a vote. So the first need is to keep that
knowledge apart from the entries, as "Protocol-Aware Recovery for Consensus-Based Storage" does.

| Option | Why not |
|---|---|
| A second file of headers | A second flush for each commit |
| An error-correcting code in each frame | It mends a bit, and disks lose sectors |
| Only the summaries at each segment's start | Free, but blind in the newest segment, which for a small world is the only one |
| Each frame recaps the one before | A 4 KiB sector holds about 25 small frames, and takes their recaps with it |
| Each frame recaps the last 8 KiB | Quiet worlds that take turns would each be repeated in dozens of frames |

These were reasoned about and not built. We took the third and fourth together, and added a long recap: every 32nd frame
covers 128. A recap names a world's last entry and commit index, and the rest of its state only if that has changed.

The last frame has no successor, and cannot be told from a torn one. So a log that has been idle for a second writes an
empty frame with a long recap. Damage at the very end of a log is still beyond us: with a mark it harms every copy, and
after a power cut it is a rollback that no one sees, which the fault model allows on one disk.

## What it costs

Measured on a disk that discards its writes, in the development profile, as the best of five runs on a busy machine:

| Load | Bytes a frame, before and after | µs a frame, before and after |
|---|---|---|
| One world, an entry of 100 bytes | 173, 182 | 0.5, 0.7 |
| One world, an entry of 3,000 bytes | 3,074, 3,083 | 0.9, 1.2 |
| 400 worlds in turn, one entry of 100 bytes a frame | 174, 219 | 0.5, 2.2 |
| 400 worlds, 40 entries of 300 bytes a frame | 12,831, 13,289 | 21, 40 |

A flush takes 2,000 µs or more. The third row is the worst case for long recaps.

## A committed hole breaks no promise

Raft already lets a copy do without committed entries, after a snapshot. So a log with such a hole begins after it,
and its copy keeps its disk id and incarnation. It votes as before, since its last entry is the same. If it has no
snapshot from beyond the hole, it gets the entries by the path that already served a copy whose snapshot was lost. No
message was added.

That alone would not do for the review's three bits: each log would begin after its own hole, and the first entries
would be in none of them. So the entries before a hole stay on disk, are lent to peers, and are put back once the hole is
filled. We nearly left out the putting back, since peers can lend the same entries. But a peer that has a snapshot of
its own never fills its hole, and then the only copy of that entry may be ours.

A hole that is not known to be committed cuts that world's log, and raises its incarnation. The other worlds go on.

Two things could make a hole unsafe:

- **The lost frame replaced entries.** Their old bodies would be read as the present ones. A summary therefore names the
  last frame that replaced any, and if that may be in the gap, all that was read before is dropped. We considered
  keeping those that Raft's rules prove good, but the log would then depend on those rules, for a rare case.
- **The hole held a configuration** that was committed and not yet applied. The copy would keep old voters beside a new
  log. A configuration is now recorded before any commit index that covers it.

## Scrubbing

Every live entry is in memory, and the log already carries old entries forward to free their segments. So mending a
damaged segment is only an order to carry everything up to it. The scrub asks the system to drop each stretch from its
cache first, or it would only ever check memory. No test shows that this reaches the disk.

## Remembering why

The mark used to be erased at any doubt, which on a full disk turned "old" into "rebooted" at the next start. Leaving the
mark alone cures that until the machine reboots. For that too, the verdict overwrites a word in the newest segment,
which needs no room. Nothing erases a mark now.

## What the checks found

The model test damages up to three places of a random history, and requires that whatever comes back is true, and that
a life which goes on has lost nothing but entries. It passed 30,000 cases at once, so we broke the code in eight ways.
Two of those passed too. Its histories were so short that the idle frame recapped everything. With half of them not
going idle, it found a real bug in 7,000 cases: a log that began with a gap was taken to have had entries before it,
so a second start could lose an entry that the first had kept. The two survivors now have tests of their own.

The simulator then damaged a last frame that had freed a segment. Recovery took it for a torn write, and the missing
segment for a harmless hole, though a segment is removed only after such a frame is durable. That pair now counts as a
lost end. The simulator's fault was wrong too, since it was meant to take only entries, and now it checks that it has.

## Left undone

- An idle world's last entries are not known on disk to be committed, so damage to them harms that copy.
- If every copy of a committed entry falls into a hole, the world elects a primary and never gets a state. It must be restored from
  its archive, and no error says so.
