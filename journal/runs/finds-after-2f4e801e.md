# What the outside checks found after 2f4e801e

**The question.** Are the checks still finding bugs, and how many do the fixes cause?

Three checks took 2f4e801e for about an hour each. Ten more each took a group of fixes, for up to half an hour. A find is *caused* if its script passes on 2f4e801e.

| Check | Ids | Finds | Caused by a fix |
|---|---|---|---|
| [Recorded clients](recorded-check-of-clients-at-2f4e801e.md) | B9601 to B9604 | 4 | |
| [Recovery](outside-check-of-recovery-at-2f4e801e.md) | B9701 to B9710 | 10 | |
| [Rust modules](outside-check-of-rust-modules-at-2f4e801e.md) | B9801 to B9808 | 8 | |
| [SQL and values](outside-check-of-sql-and-value-fixes.md) | B9901 to B9909 | 9 | 6 |
| [Views at a publish](outside-check-of-views-at-a-publish.md) | B9921 | 1 | 1 |
| [The clients' search](outside-check-of-the-clients-search.md) | B9941 to B9944 | 4 | 3 |
| [Checked restores](outside-check-of-checked-restores.md) | B9961 to B9968 | 8 | 4 |
| [Guards, receipts and zones](outside-check-of-guards-receipts-and-zones.md) | B9981, B9982 | 2 | 1 |
| [Samples, times and jobs](outside-check-of-samples-and-times.md) | B9931 to B9938 | 8 | 5 |
| [Eras and guards](outside-check-of-the-fixes-to-eras-and-guards.md) | B9951 to B9954 | 4 | 2 |
| [Clients and the command](outside-check-of-the-fixes-to-clients-and-the-command.md) | B9971 to B9975 | 5 | 5 |
| [Later fixes to restores](outside-check-of-the-later-fixes-to-restores.md) | B9991 to B9994 | 4 | 1 |
| [The last fixes](outside-check-of-the-last-fixes-after-2f4e801e.md) | B9911 to B9913 | 3 | 3 |
| In all | | 70 | 31 |

Every check found something, so the finds have not begun to run out. None showed the core losing a confirmed write.

**What the caused ones share.** Most were a new refusal or bound that met an honest case (B9921, B9951, B9963, B9967, B9968, B9993), or a new retry that fed an overload (B9931, B9943, B9971). A fix's own tests showed its bug, and seldom the ordinary use beside it.

**What took three tries.** Whether a replaced world will fit: B8302, B9964, then B9992 and B9993. Each try worked the room out from figures that lag. The next should have the nodes report it.

**The machine.** Its load was 100 to 250 on 32 cores, so these checks say little about delays. Three of the gate's six fault tests missed their deadlines for progress under that load, with every gateway overloaded and no other promise broken but that sessions expired. They passed on quieter cores. No speed was measured.

**Seeds that fail, with no diagnosis.** In 977000390, a world's time stands still after wrong calendars and a power cut. In 367, liveness fails over a revoked token after an accepted loss. Each was seen on one branch, and any change reshuffles the seeds.
