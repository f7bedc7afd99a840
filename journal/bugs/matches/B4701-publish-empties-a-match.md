# B4701. A publish that reached a match before it was filled left it empty

**Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** `reprise publish --world 'vale--*'` reached a match that was listed and still waited for its template's rows. `init` ran on empty tables, and the match was announced so. A setting in its place was confirmed, and then erased by the filling.

**Cause.** An unfilled match was refused only to requests that needed its schema. Those that a world with no module takes went through.

**Fix.** A publish, its plan, a step of a restore, and an order about settings, secrets, senders or the outbox now get `unavailable` there, which the commands retry. The gateway decides, after it has synced with the world.
A filled match never becomes unfilled, so that cannot be out of date. A quota is still taken, since a match may need a larger one to be filled at all.

**What is left.** In a rolling upgrade, a node of the old release still lets these through.

**Tests.** `node/tests/greetings/unfilled_matches.rs`. All three fail without the fix. The simulator has no scenario for it.

**Cost,** reasoned. A publish to a pattern fails, before it touches any world, while one of its matches cannot be filled. Such a match can be deleted, or expires. At first each attempt kept it from expiring ([B5307](B5307-refused-match-blocks-a-publish.md)).
