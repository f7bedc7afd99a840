# B6001. The console lost track of a write that waited, and could run it twice

**Found** on f116f0ee, in the *Change* page with one replica frozen.

**How it showed.** An `UPDATE` that added 100 was confirmed, and waited. After Back it was sent again, and both ran. A reload at that moment lost the write with no trace. An outcome that came after Back was shown nowhere. The same statement, typed again later, showed an old receipt as a fresh success.

**Cause.** The page stored a write's key only once the world's status and schema had come, and removed it when the reply came, whether or not anyone was looking.

**Fix.** One rule: a write is listed from its confirmation until its outcome has been seen. Its key is stored before anything is awaited, with the nonce that the page already has. An outcome that comes while the page is closed or hidden is stored too, and every other page points to it. A statement that matches a listed write asks about *that* write, and its outcome says so. Attempts are counted in storage, since a refusal settles a write only if no other tab or earlier page has sent it. A write to an earlier world of the same name stays listed, and cannot be sent again.

**In the game,** a double click on Craft confirmed its own warning that the pack was full, and so did a held key. A press now confirms only 0.6 s or more after the last. Crafts that are still on their way count towards the pack. A call whose outcome is unknown now says so.

**Tests.** `tests/browser/console-changes.js` and `lanternfall-phone.js`. Both were seen to fail on the old pages.
