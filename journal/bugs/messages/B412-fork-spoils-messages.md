# B412. Releasing a fork's outbox destroyed the live world's messages

**Found by** the outside test of the connectors.

**How it showed.** 200 coins waited in a held outbox. After the fork and then the original were released, none arrived, and most ended as `Unknown`.

**Cause.** A copy's requests keep their streams and numbers. The receiver took the fork's attempts for the original's, and the fork then acknowledged their outcomes away.

**Fix.** A fork, or a restore under a new name while the old name is listed, binds the waiting messages to a history that does not exist. They never leave, and end as `Unknown` in the copy. Its later messages have streams of their own. HTTP calls keep their keys, as is promised.

**Other ways.** New streams for the old messages would run each twice in a receiver that accepts both worlds. Not built.

**Test.** `outside::a_fork_leaves_the_messages_that_wait_to_its_original`.

**Cost.** The choice is made at the restore. Two copies of a world whose name is free at that time still share its waiting messages: each runs once, and the slower copy may hear `Unknown`.
