# B1112. Messages to no world stayed in the outbox, if the directory's executor hung on a node

**Found by** seeds 930014081 and 930017481 of 67121919, and 940003614 of b27bd50b.

**How it showed.** The directory's executor hung for good on a node, which went on leading a world. Twenty seconds later that world still held its messages to `nowhere`, and to matches that had been made since. None was lost.

**Cause.** A primary looks for a receiver in its own node's directory, and refuses a message only once that is known to be current. On that node it never was, and nothing made the primary hand over.

**Fix.** A node's directory is stuck once its executor has left work undone for ten seconds, while most voters' have not. A copy on that node is then unwilling to lead for as long as its world has messages waiting, and declines the balancer's nomination.

**Other ways,** not built. Making the whole node unwilling is simpler, but that also keeps an absent voter's seat from being given up, and moves worlds that need no directory. Asking a peer's directory would be a second way to bind a message, with an agreement of its own.

**What is left.** If two of a world's voters are stuck while most of the directory's are not, they may pass the lead between them.

**Test.** The scenario `senders_directory_hangs`, which failed 2 seeds of 4 without the fix. Its first version passed without it, since the balancer moved the primary by chance within half a minute.

**Cost.** One failover for each such world (reasoned).
