# D6. The documented upgrade from d455708 failed for any world that had a player in it

**How it showed.** The old binary's `restore` into a new cluster ended with `that is no step of a restore`, and the new binary cannot read the old archive.

**Cause.** `Restoration::Open.present` changed from a list of identities to a list of pairs. The two encode alike only when they are empty.

**Fix.** A body that is no step in the present form is read as the old `Open`, and its players' sessions are numbered from 1. No bytes can be read in both ways. The log gets the present form.

**Test.** `an_opening_from_before_format_4_gives_each_player_a_session`, in `crates/server/src/http/restoration.rs`, has the old form's bytes. A build of d455708 also restored a world with a player into a new cluster.

**Cost.** None.
