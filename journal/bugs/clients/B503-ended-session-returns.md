# B503. A client whose session the game had ended came back, and threw out the new device

**Found by** the outside test of clients and views.

**How it showed.** A phone was offline while its player signed in on a laptop. It came back in a new session, ran its waiting purchase, and ended the laptop's.

**Cause.** The world forgot an ended session at once. It then answered `session_expired`, which tells a client to open another.

**Fix.** From revision 7 the world keeps such a session, with no receipts, for as long as one that was left, and answers `forbidden`. Every client already closes at that, so old clients are mended too. The simulator's model has the same rule.

**Left.** After that time a client opens a new session, and only `connect` can refuse it. It is not told the game's reason.

**Test.** `a_client_that_was_offline_is_told_that_the_game_ended_its_session` in the world's `payroll.rs`.

**Cost.** 512 bytes of the sessions' room for ten minutes.
