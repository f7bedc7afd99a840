# B1112. Messages to no world stay in the outbox, if the directory's executor hangs on a node

**Open.** **Found by** seeds 930014081 and 930017481 of 67121919. It has no scenario.

**How it showed.** In both, the directory's executor hung for good on node 1, which went on leading a world. Twenty seconds later a world still held its messages to `nowhere`. None was lost.

**Likely cause, by reading.** A primary refuses such a message only once its own node's agreed directory is known to be current (`knows_directory_at`). On that node it never is, and nothing makes the primary hand over.
