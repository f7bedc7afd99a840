# B4206. An undone world returns if its only peer lives on only as a copy

**Open.**

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b has it too.

**How it showed.** `restore --all --at T` undoes a world that the hub had paid. The hub, the only world of that restore, is copied under a new name and deleted. After the next loss, `restore --all` exits with 0 and brings the undone world back, with a coin that no one sent.

**Cause, as read.** A copy ends no history, so no world of the plan tells of that restore. The deleted hub does, but no remaining world has heard from it.

**Why it is open.** It was found too late to try a fix. To count every deleted successor is what caused [B4201](B4201-second-try-is-taken-back.md).
The likely fix is to count one whose copy is in the plan. That needs care, since a copy that was made to look at a restore which was then given up must not bind the next. Until then, name the undone world in `--except`.

**Test.** `tests/known-bugs/operator-1/b4206_undone_world_returns_after_a_copy.py`.
