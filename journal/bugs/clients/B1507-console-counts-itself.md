# B1507. The console counted itself as a player

**Found by.** The outside test of the pages, in Chromium.

**How it showed.** An empty world had one player.

**The cause.** Every connection counted.

**The fix.** `reprise_world_players` leaves out administrators.

**The test.** `tests/browser/console-changes.js`.

**What it cost.** A backend's connections are no longer in that figure.
