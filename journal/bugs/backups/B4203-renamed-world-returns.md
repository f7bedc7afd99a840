# B4203. A lost world that was restored under a new name came back beside its successor

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b has it too.

**How it showed.** After a loss, a shop was restored as `store`. `restore --all` then restored the shop as well, in that cluster or after the next loss, and one coin was in both.

**Cause.** Only a deleted world was left out for having a successor. A lost one has no mark of its end.

**Fix.** `restore --all` is refused if such a world has exchanged messages. It names both, and `--except` or `--accept-loss` goes on.
To leave the world behind unasked was weighed and dropped. An operator who looks at a world under another name and forgets `--closed` would get exit status 0, and a game without that world.

**Test.** `restore_steps::a_lost_world_does_not_come_back_beside_its_successor_of_another_name`.

**Cost.** The old name must be in `--except` at each later `restore --all`, until its folder is removed. A world that has exchanged no message comes back under both names, as before.
