# C2. A view was resumed in another history, and kept wrong rows

**How it showed.** A client was away while its world was deleted and made again, or while a loss was accepted. Once the new history had passed its
position, it was sent only the changes since that position, and kept rows that no longer existed. Also found as Q4, P11 and K7.

**Cause.** A resume names only a position, and both ways used positions again.

**Fix.** For a new world, that of [C1](C1-old-session-in-a-new-world.md). After an accepted loss, each primary of the new era logs `Input::Begin`
before any other input, until it has seen one run. The world leaps, and ends every session. The view actors forget their history at a leap, since the
survivor's log may differ from what a client saw even at earlier positions.

**Test.** `histories::a_view_of_a_deleted_world_is_loaded_again_from_the_next` and `a_view_of_what_an_accepted_loss_gave_up_is_loaded_again`. The
simulator's model has the rule too.

**Cost.** After an accepted loss every client reloads and its unsettled calls are unknown, even if nothing was lost. A snapshot holds the world's era.
