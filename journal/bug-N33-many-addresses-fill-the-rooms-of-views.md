# N33. Many addresses can fill the rooms that live queries share

**How it showed.** Fifty addresses each took their share of the memory for large views, and a newcomer's view of 1 MiB was refused. By the limits, four can likewise take a table's 128 comparisons that no index serves.

**The cause.** A share is fixed when it is taken, and nothing is taken back for someone who holds less.

**The fix.** None yet. Those who hold most would have to be closed when another is refused, as they are for [what waits to be sent](bug-S6-unread-views.md). Their feeds may be in other worlds' view actors.

**The test.** `fifty_addresses_leave_room_for_a_large_view` in `views/src/memory.rs`, which is expected to fail.
