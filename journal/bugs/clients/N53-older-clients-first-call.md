# N53. An older client's first call is refused after a rolling restart

**How it showed.** A client that gives no minor version only watched, and resumed its session twice while nodes were restarted in turn. Its first call was then refused with `unavailable`, although the world had only ever had one module.
A restart or a drain is promised to fail no call.

**Cause.** The fix for [X1](../modules/X1-arguments-across-an-upgrade.md) doubts the first calls of a client's second session, which is opened at its third attempt or later. But it went by the session's latest attempt, and not by the one that opened it.

**Fix.** A session remembers whether it was opened at the third attempt or later, and only then is it doubted. A hello without a token is logged as the second attempt at most, since its client has never been welcomed.
The doubt now ends only once a call has run: a receipt for a throttled withdrawal would have ended it too.
The session then forgets it for good. At first it looked for that call's receipt, and so doubted a client again whose latest call had been throttled.

A client that subscribes and then pings, with no call or withdrawal between, had nothing queued: its queue leaves with its first `Subscribe`. That ends the doubt for the connection, unless it is packing by the view that it is restoring.

Only the last release's Rust client sends a call that it packed for another schema, and its hello always has a frame to itself. The TypeScript client pings in that frame, and so does the C# one
unless its socket's thread takes the hello first. So a client that does is never in doubt, either for this or for a reducer's former forms.
The last release's protocol already forbade any client to send such a call. Its TypeScript and C# clients were run by hand, calling all the while, through an upgrade and two new worlds that came while they were cut off. No call was misread.

**What is left.** Any other client that has a token, and opens its session at its third attempt or later, is still refused until it has settled one call, or has subscribed and been idle until its next ping. No fix is possible for the calls that it sends at once. A client that was welcomed by an earlier world of the name,
and has queued a call for that world's module, sends the very same bytes. Nor can a world spare it by being the first of its name, since a cluster that is founded again with the same secrets knows nothing of the last.
A session that a snapshot of the last release has at its third attempt or later counts as opened there.

**Tests.** `older_sessions.rs` in the cluster tests, whose last is expected to fail, and the two about second sessions in the world's `sessions.rs`.

**Cost.** A byte for each session in a snapshot's header. No hash covers it, since no outcome depends on it, and copies that began with different older snapshots may differ in it.

**Closed.** What was left concerned only clients that give no minor version. They are now [served, or told to update](../../decisions/clients-without-a-minor-version.md).
