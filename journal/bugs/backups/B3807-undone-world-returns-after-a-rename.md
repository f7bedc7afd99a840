# B3807. An undone world returns if its peer has been renamed

**Found by** the outside check of the fixes at aa8f46cd. 8c3baee4 has it too. In 495c5681 the scene cannot be set.

**How it showed.** `restore --all --at T` undoes a world that began later and traded with the hub. The hub, which is the only other world, is then deleted and restored as `harbour`. After the next loss, `restore --all` exits with 0 and brings the undone world back, with a coin that no one sent. If the hub is restored under its own name, it passes.

**Cause.** `stranded` and `undoings` look for earlier lives only under a world's present name, and `outlived` passes over an indirect departure that it cannot find there.

**Fix.** An ancestor has its name, so every earlier life is found in the archive, whatever its heir is called.

**Test.** `restore_steps::a_world_that_one_restore_has_undone_stays_so_after_its_peer_is_renamed`.

**Cost.** Up to 65 bytes for each of a world's ancestors, of which it keeps 256.
