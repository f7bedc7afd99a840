# N16. A removed copy never went

**How it showed.** In seeds 77100361 and 2777, a node still ran a world a minute after its copy had been removed.

**Cause.** That of [N15](N15-relisted-copy-never-catches-up.md): the copy believed in a primary that had forgotten it. It never got the entry
that took its seat away, so it stayed on duty for the archive, and a copy on duty does not leave.

**Fix.** That of N15. The copy says hello until its node has heard of the removal. It is then sent the log, and leaves.

**Test.** The two seeds, and the scenario of N15.

**Cost.** Nothing more.
