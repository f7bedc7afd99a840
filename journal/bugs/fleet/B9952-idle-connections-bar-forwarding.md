# B9952. Idle connections kept a node from passing requests on

**Found by** the outside test of the fix to [B9005](B9005-idle-connections-shut-the-door.md), which missed it.

**How it showed.** Idle connections held all the files of a node that had no copy of a world. Every call for that world got 503, while `/v1/health` said 200.

**Cause.** A newcomer closed one idle connection, for itself. The link that its request needed closed none.

**Fix.** Both get their files by one function, which closes idle connections until it has one.

**Test.** `open_files::and_to_requests_that_are_passed_on`.

**Cost.** None.
