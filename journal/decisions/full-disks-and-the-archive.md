# A full disk sends its log before it gives it up

**The problem.** A copy keeps its log until the archive has it, and stopped waiting the moment that its disk was full. Equal disks fill together, so all three dropped the same unsent entries,
and an archive that had never failed could not restore up to an interval of play (O2). The simulator missed it because it excused every gap that a node had announced.

**The rule.** Log is given up only on evidence that the archive cannot take it. A full disk is no such evidence, since the entries are in memory.

| Option | Why not |
|---|---|
| Give up if the last request failed | One failure minutes ago, with a long `--archive-interval`, would cost a gap with no attempt |
| Always wait 30 s | With the archive down, every disk fills again and again, and play would stop for 30 s each time |
| Never give up | Play would wait for the archive |
| Give up when the archive has taken nothing for 30 s, counting the time for which it was failing, and after 2 s at least (chosen) | |

While the disk waits, rounds start at once and failures are retried every 250 ms. The cost: a full disk beside an archive that has only just failed is out for up to 30 s longer, and for 2 s beside one that is known to be down.
These options were reasoned about, and only the last was built. The bound on the backlog is unchanged, since that guards memory.

The scenario `full_disks_beside_a_working_archive` excuses no gap. It fails on 8 of 8 seeds under the old rule, which is the planted bug `full-disk-skips-the-archive`, and passes 20 of 20 under the new.
