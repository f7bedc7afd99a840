# N15. A removed copy that was listed again never caught up

**How it showed.** In seed 77100304, a repair chose a node whose copy had just been removed. The copy stayed "catching up with its peers",
and the move never ended.

**Cause.** The fix of K8 has a primary forget a removed copy until its node has heard of the removal. A primary that is elected by stand-ins
speaks to every copy that it knows before it forgets any. The copy then believed in that primary, so it said no more hellos, and only
a hello would have let it back in.

**Fix.** The primary tells each copy that it forgets (`ShutOut`). The copy stops believing, and says hello until it is answered. If that message
is lost, the gap makes it say hello, as any gap in a primary's messages does. It is sent no more of the log than before.

**Test.** The scenario `removed_copy_is_wanted_again` (with the planted bug `shut-out-in-silence`), and the seed.

**Cost.** One more kind of message between nodes, sent only when a copy is shut out.
