# B3502. Asking for a sleeping match's status kept it from expiring

**Found by** the outside check of the core at 38b04800. 495c5681 has it too.

**How it showed.** With an expiry longer than the time to sleep, an empty match whose status was polled never went. Its unwatched twin went on time.

**Cause.** A status wakes a sleeping copy with a `Sync`, and every `Sync` counted as use of a match.

**Fix.** A `Sync` keeps a copy awake and no more. Every other HTTP request already reports its use apart from that. A socket's greeting that waits for the module now does so too.

**Test.** The scenario `sleeping_match_is_only_watched`.

**Cost.** None.

**A lead.** A primary that is so slow to wake that it turns clients away starts its count again, as after any outage. A match whose every waking is that slow would stay.

**The same check's other lead** was a match that was gone 1.3 s after a fresh read. It had been unused for longer than its expiry before that, so FLT-18 allowed the end.
A copy answers a read without waiting for the primary to count it, and an end that has been proposed is not taken back. This comes from reading; the case was not staged again.
