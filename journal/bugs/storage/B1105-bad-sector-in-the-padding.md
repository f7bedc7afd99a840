# B1105. A scrub missed a bad sector that the log was about to grow into

**Found by** the simulator, in seed 7720169.

**How it showed.** A sector went bad in the padding that is written ahead of the log's frames. A whole scrub found nothing. Frames were then written there, and the node restarted with a damaged log. Another voter had been wiped meanwhile, so the world stopped.

**Cause.** A scrub read only as far as the last frame of each file.

**Fix.** It also reads the padding. If that fails, the log is written afresh in other files, as for any flaw. What the padding holds is not judged, since the log may be writing over it.

**Test.** The scenario `sector_goes_bad_ahead_of_the_log`. The planted bug `scrub-only-frames` is the old code, and fails it.

**Cost.** A scrub reads up to 128 KiB more of each file. A sector that goes bad between two scrubs can still take frames, and the other copies then mend them.
