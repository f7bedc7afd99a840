# B313. A quick rotation lost the secrets of sleeping worlds

**Found by** the outside test of the fleet.

**How it showed.** With a thousand sleepers, a webhook got 503 after `finish`.

**Cause.** `finish` forgot the old key on the assumption that every primary had sealed its secrets again. Nothing checked that.

**Fix.** `finish` keeps the key that was derived for sealing, and forgets the secret itself. Nodes use it only to open, and a primary seals again when it next can. A thief of the old secret gains nothing: they could already open what it sealed.

**Other ways.** Refusing `finish` until all worlds are done was not built. The command only edits a file, and no check could cover backups or a world that is down.

**Test.** `rotation::a_worlds_secret_outlives_rotations_in_which_it_was_never_sealed_again`.

**Cost.** The file grows by one key with each rotation, and opens the secrets in older backups. A rotation that an older binary has finished keeps no key.
