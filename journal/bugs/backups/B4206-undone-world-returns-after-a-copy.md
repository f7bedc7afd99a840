# B4206. An undone world returns if its only peer lives on only as a copy

**Found by** the outside check of the fixes for copies and for restores in steps. b27bd50b has it too.

**How it showed.** `restore --all --at T` undoes a world that the hub had paid. The hub, the only world of that restore, is copied under a new name and deleted. After the next loss, `restore --all` exits with 0 and brings the undone world back, with a coin that no one sent.

**Cause, as read.** A copy ends no history, so no world of the plan tells of that restore. The deleted hub does, but no remaining world has heard from it.

**First fix.** A deleted successor counted only if a remaining world had heard from it, since to count every one caused [B4201](B4201-second-try-is-taken-back.md).
It now counts too if the plan has an open copy of it. The copy's own point still ends no history: only its original's restore counts, as it would if that world were still there.

**Options that were not built.**

- *Count any copy.* A closed one is made to look at a restore, which may then be given up, and must not bind the next.
- *Count a copy that is live in the target cluster.* That is the second try of B4201 with a copy beside it, and nothing tells the two apart.
- *Read the departures from the copy's own ancestors.* That needs no search by a peer's name. But of several departures from one history the latest counts, so a copy could hide another, as in [B3801](B3801-copy-hides-a-departure.md).

**What was left.** So the undone world still returns if the copy is closed, or if `restore --all` is run in the cluster where the copy is live. Name it in `--except` then.

**Its cost,** by reasoning. An open copy of a try that was given up binds a later `restore --all` that brings it back, unless it is named in `--except`.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The last directory says which worlds there are, and it does not list the undone one. No surviving peer has to tell of that, so copies no longer matter.

**Test.** In `crates/past/tests/stories/restores`: `sequels::nor_after_its_peer_is_renamed_or_replaced_by_a_copy`, which fails if the second cluster's directory is not archived.

**Cost.** None beyond that of the design.
