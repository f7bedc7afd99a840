# X4. Spare instances used up a node's address space

**How it showed.** A token published small modules to its 100 worlds for a minute. The next call to another world stopped all its copies, with `mmap failed`.

**Cause.** An instance reserves 8 GiB of addresses, and each module kept up to 256 spares.

**Fix.** The bound of 256 is for the whole process.

**Test.** `sandbox/tests/sandbox/loading.rs` gives back 17,500 instances of 70 modules.

**Cost.** While other modules' spares fill the places, a world that is loaded makes a new instance, which takes some 40 µs.
