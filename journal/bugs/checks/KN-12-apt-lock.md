# KN-12. Installing failed while another program had apt's lock

**Found by** running `./x` on a new machine. The first `reprise build` failed in the same way.

**Cause.** `apt-get` gives up at once. Its `DPkg::Lock::Timeout` does not cover `update`.

**Fix.** `./x`, the builder and the benchmarks all go through `crates/builder/src/apt-get.sh`, which tries again for ten minutes on that error alone.

**Test.** `an_install_waits_for_another_programs_lock_and_for_nothing_else`.
