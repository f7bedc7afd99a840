# B1903. A release that began to take accounts failed `disconnect` for players who had just left

**Found by** the outside test of the clients.

**How it showed.** A player's link broke just before the switch. Their `disconnect` failed, and their row stayed.

**Cause.** Their session had no account, and reading one failed with "try again". Nothing tries a `disconnect` again.

**Fix.** From revision 7 it sees an account with empty fields. The player is still not taken for a guest.

**Test.** `accounts::disconnect_runs_for_a_signed_in_player_whose_account_was_never_logged`.

**Cost.** None.
