# N81. A lone voter that was put back behind its read copy had no primary, and no advice

**How it showed.** In an attack on the fix for [N56](N56-learner-keeps-twin-entries.md), in the replication crate. A world has one seat and a learner. The voter is put back to an image that lacks
an entry which the learner knows to be committed. No one led, neither copy named an obstacle, and both refused to accept a loss. Nothing was lost.

**Cause.** The voter's floor rightly keeps it from leading. Only the best log judges, and that is the learner's. It saw a quorum and a log that reaches its floor, though it has no seat to stand from.

**Fix.** A copy that is a quorum by itself says in its hello if it is *barred*: it lacks its floor, or its configuration is void, as when the image is from before an accepted loss.
The judge counts no such voter. Both then advise accepting the loss, unless another voter may have a primary or a better log. No quorum rule changes.

The judge could have compared the voter's log with its own last commit. But a sound voter says no hello once it leads, so its last one always names too short a log.
Even the voter's own word lapses, after the peer timeout or as soon as the judge has a primary. A node advises nothing until the verdict has lasted that long, so one hello is never enough.

Random histories of putting back also found [N87](N87-forced-on-a-voter-that-went-on.md).

**Test.** In `lone_losses`, in the replication crate: `a_lone_voter_that_is_put_back_behind_its_learner_says_so_and_goes_on_from_its_log` and the four after it, of which three have no loss advised.
On real nodes: `time_alone::a_lone_voter_that_is_put_back_behind_its_read_copy_says_so_and_goes_on_from_it`.

**What a second reading found.** Any copy could keep the voter's word from lapsing, by saying the same of itself. Only a seat's is now timed (`no_other_copy_keeps_the_founders_word_from_lapsing`).

**Cost.** One more byte in a hello. If the world has grown since the image, and neither copy nor the directory that they can reach knows of that, a loss can now be accepted there too.
That is one more way into [N96](N96-a-growth-that-no-one-awake-knows.md), so the advice is to start any other voters first.
