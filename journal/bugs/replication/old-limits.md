# WEAK-1 and others. The old limits of seats, clocks and memory

**Open.** Each was read again beside the present code, with its worlds of two seats. No fix was built for any, and the arguments were not modelled.

| Id | What happens | Why it stays |
|---|---|---|
| WEAK-1 | After `node lost`, a second disk that is secretly old loses writes | With three seats a write may be on just those two disks. With two, a node without a seat is not waited for, so it may lack the write too |
| WEAK-2 | A machine is restored with its memory, or two disks are rolled back | The two that answer are in a state that a correct run reaches, in which they are promised progress. [B312](B312-image-with-two-seats.md) closes the case in which one is known to be harmed |
| WEAK-3 | A replaced machine runs on in a world of two seats, and the other is wiped | Each side sees one wiped disk beside a sound one. B312 makes a side wait for the third node only if it has no seated life |
| WEAK-4 | Two lost machines serve a world that was deleted by force | They are a majority that is cut off, which is promised progress |
| WEAK-5 | `rewind --accept-loss` undoes writes | It is what the flag asks for, when a copy that may have run the input cannot be asked |
| WEAK-6, KN-18 | Corrupt memory answers wrongly until it is caught | A bit can flip after any check. Holding replies for a comparison would narrow that. [B1701](../modules/B1701-flip-outlives-rebuilds.md) ends the repeats |
| WEAK-7 | A last voter's state is trusted | It has none to compare with |
| WEAK-12, KN-43 | One voter is away with its seat, and another loses power | [No rule among three nodes](../../decisions/absent-voters.md) allows both this and the return of the first. A new world cannot avoid a death that no one has noticed yet |
| [R17](R17-silent-joiner.md), [R19](R19-stand-in-votes-first.md), [N46](N46-two-histories-from-one-founder.md) | See their pages | None of those arguments depends on a third seat. No seat is given up while a change is joint |
| KN-6 | Most clocks are ahead as a world's voters start | That is just what an outage looks like |
| KN-7 | After such a step, an administrator's plain key runs twice | A fix is possible: count the day in time served. It needs a new logged input, since ticks have one cutoff for both kinds of receipt |
| KN-21 | A node that can never reach a world's primary detaches no player | Not reproduced, and not tried |

[A second reading](../../runs/outside-check-of-the-core-at-fa74359a.md) could not refute WEAK-1, WEAK-2, WEAK-4, WEAK-5 or KN-6. It found that the rows of KN-7, KN-21, WEAK-3, WEAK-6, WEAK-7 and WEAK-12 do not show that no fix is possible.
