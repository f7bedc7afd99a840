# N104. The simulator demands a publish that a dead node rightly holds back

**This is closed,** by [a check as strict](../../decisions/two-checks-that-were-wrong.md). What follows is how it stood before. The fault is the check's.

**How it showed.** At `0eb7221f`, seeds 1300001828 and 1300002657 break `liveness`: "20s after the storm, caller 0 of random-1 is still owed an answer". A directed scenario failed in the same way at `a8dd1edc`.

**Cause.** The cluster is at revision 1, in the middle of a change of binaries, and the owner is publishing an upgrade that needs revision 4. Then a fault strikes that never heals: in one seed a node dies
before it is upgraded, and in the other two of the directory's voters do. So the revision cannot rise, and every attempt is refused with that reason, as [OPERATIONS.md](../../../docs/operate/operations.md) says.
The simulator demands no rise under a lasting fault, but its owner goes on trying, and counts as unanswered.

**Tried.** The owner took that refusal for its answer under any lasting fault. Both seeds passed, but that checks less: a revision that was wrongly held back, as beside a cut link, would pass too.
As strict a check would have the operator declare the dead node lost where it can, and then demand the publish.

**Test.** `tests/known-bugs/simulator/failing_seeds.py`, which is expected to fail. Any change to simulated code may reshuffle the seeds, which is no fix.
