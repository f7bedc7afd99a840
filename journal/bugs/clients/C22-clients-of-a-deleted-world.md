# C22. The clients of a deleted world never found out

**How it showed.** After a world was deleted for good, a call was still unsettled after 700 s, and no client had closed.

**Cause.** All three clients believed `unknown_world` only before their first welcome.

**Fix.** They also believe it if it is said again ten minutes later, with no welcome between. (At first any other answer
started the wait again, so one node that could not reach the directory would have kept it going for ever.) That leaves time to restore a world under its name,
and is as long as a session is kept.

**Test.** `a_client_waits_ten_minutes_for_a_deleted_world_to_be_restored_and_then_stops`, for the Rust client. The other two read the
real clock, and were checked by hand on real nodes, for the whole ten minutes.

**Cost.** A game must connect again by itself if its world is away for longer.

**Found on review.** The C# client waited 100 minutes under Mono 6.8, which reads `600_000` as 6000000. Test:
`names::the_csharp_clients_limits_have_no_digit_separators_which_mono_misreads`.
