# B9401. A closed world let in every signed-in player if `--default-worlds` had its name

**Found by** the outside test of tokens at 2f4e801e.

**How it showed.** The nodes had `--default-worlds ember`, and the studio's tokens named no world. After `reprise world close ember` a new player was still welcomed, and their call committed. A fork with such a name let them in too.

**Cause.** A token that names a world in full opens it even while it is closed, since the studio meant it for that player. The flag's names were handed on as the token's own, and a pass kept them. They are meant for no player in particular.

**Fix.** An account says whether its worlds are the nodes' default, and so does its pass, by a first item `?`. One function, `Bearer::is_meant_for`, decides what opens a closed world, for a hello, a request and the making of a match.
An older node reads `?` as a name that no world has, so passes work on both during an upgrade.

**What is left.** A pass from an earlier release does not say where its names came from, and opens such a world until it expires, in twelve hours by default.
Marking the signed names instead would have closed that, but would have sent every tester away with `forbidden` at the upgrade.

**Test.** `sign_in::the_nodes_default_worlds_open_no_closed_world_and_make_no_match_of_one`, with a JWT and with its pass.

**Cost.** Two bytes in such a pass.
