# R14. A founder that was replaced with `--join` was never called

**How it showed.** The last founder lost its disk, and was started with `--join`. It was given its id, and no node ever had a link to it.

**Cause.** Earlier founders leave the dialling to a later one, which has no addresses without `--member`.

**Fix.** A node keeps the list that it was given when it joined. One with a founder's id dials the earlier founders in that until it has a listing of its own.

**Test.** `identities::the_last_founder_may_come_back_by_joining`.

**Cost.** None.
