# Two checks that were wrong

## The benchmark's model, and a player who times out before hearing of their entrance

The model lets a player be missing from the map only if they connect again 4.9 s or more after their latest answered call was sent. If `enter` had committed and its answer came only on that later connection,
there was no such call yet. The model kept the player, and thousands of true answers differed from it.

| Option | Verdict |
|---|---|
| Note a lapse whenever `enter` is answered 4.9 s late | Looser: it excuses a player who never lost their node |
| **Note it if the player connected again that long after `enter` was sent** | Chosen. It is the rule that every later call already had (`player/presence.rs`) |

`busy-world` with 300 players, with the benchmark stopped for 10 s and one node for 15 s as they entered, against the nodes of efa92482: the old model reported 6,683, 0, 7,093 and 5,411 wrong answers, and the new one 0 in each of four runs.

Planted errors, in `model/tests.rs`: all 7 false replies and 8 false views are caught with and without such a lapse. A player who is missing though they never reconnected, or did so after 4.8 s, is caught too.

## The simulator, and a publish that a dead node holds back (N104)

A publish that needs a later revision is rightly refused while a listed node is heard by no one. The simulator demanded it all the same. Excusing it under any lasting fault had been tried, and checks less.

Now it is owed last. When all else has been served within the usual bound, the operator switches the silent node off and declares it lost, and the publish must follow within 20 s. Silence is judged by the simulated network,
and the revision that a module needs is worked out apart from the refusal. The publish is excused only where the directory has lost its majority and no surviving copy has that revision.

Failing seeds, old check and new, in the four scenarios of `scenarios/revisions.rs`. The planted errors were temporary.

| The product | Dead node | Isolated node | One cut link | Dead directory |
|---|---|---|---|---|
| As it is | 20 of 20; **0 of 300** | 20 of 20; **0 of 300** | 0 of 20; 0 of 300 | 20 of 20; **0 of 300** |
| The revision never rises | 20; 20 of 20 | 20; 20 of 20 | 20; 20 of 20 | 20; 0, since it could not rise anyway |
| The gateway goes on refusing after the rise | 20; 20 of 20 | 20; 20 of 20 | 20; 20 of 20 | 20; 0, likewise |
| No pledge is made for a lost node | New check: 20 of 20 | 20 of 20 | 0, since none is lost | 0 |

A hundred ordinary seeds give the same trace under both checks.

**A wrong guess.** The publish was first timed from the end of the storm. In 3 of 100 seeds the rest took 15 s to be served, and the operator's two inspections did not fit in what was left. It is now timed from when the operator may step in.

**What this found.** If the cut link ended at the directory's primary, the revision never rose, though every node was up and new: only pings that the primary heard counted as pledges. Both checks failed on that, in 25 of 100 seeds
of `cut_link_holds_no_publish_back`, where a restart can move the primary to an end of the cut. For a while the scenario was narrowed to keep the primary apart from the cut, which only hid the bug.
It has its first form again, and the directory's voters now pass pledges on ([the agreed revision](agreed-revision.md)).

## The second reading

Each check was looser than the old one in one place, and both places are closed.

- **The model** excused a player whose `enter` ran only after the late connection. Such a player has had no time to lapse, and the old model rightly kept them.
  Now the entrance must be at or before the position of that connection's welcome. The case is in `model/tests.rs`. The four paused runs above were not repeated.
- **The simulator** asked for a held publish before it asked for an even spread of players, so the operator's 20 s were added to that bound too. The publish now comes after every other debt.
