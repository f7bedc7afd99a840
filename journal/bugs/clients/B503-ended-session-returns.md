# B503. A client whose session the game had ended came back, and threw out the new device

**Found by** the outside test of clients and views.

**How it showed.** A phone was offline while its player signed in on a laptop. It came back in a new session, ran its waiting purchase, and ended the laptop's.

**Cause.** The world forgot an ended session at once. It then answered `session_expired`, which tells a client to open another.

**Fix.** From revision 7 the world keeps such a session, with no receipts, for as long as one that was left, and answers `forbidden`. Every client already closes at that, so old clients are mended too. The simulator's model has the same rule.

**After that time** the client opens a new session, which `connect` judges. Nothing is revived then: a session that no one had ended would have expired too, and its client would do just the same.
Had the laptop signed in a minute after the expiry, there would have been no session to end. So a longer memory could not keep the phone out, and a game that wants that must refuse it in `connect`. The client is not told the game's own reason.

**Test.** `a_client_that_was_offline_is_told_that_the_game_ended_its_session` in the world's `payroll.rs`.

**Cost.** 512 bytes of the sessions' room for ten minutes.

A second reading did not refute the argument.
