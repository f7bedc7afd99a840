# N9. After a loss in the directory, `rewind` said that a new world may have run further

**How it showed.** A world that was made after `recover --accept-loss` met a poison input, which no copy ran. `rewind` still wanted `--accept-loss`.

**Cause.** A node keeps how far it has run each world in a slot chosen by the low bits of its id. [Each era's ids](../replication/R5-a-new-world-got-anothers-rows.md) begin
at a multiple of 2³², so its worlds shared the slots of the first era's.

**Fix.** Each era's slots begin far from the others'. Worlds still share a slot once there have been thousands, which errs towards asking.

**Test.** `the_worlds_of_a_few_eras_share_no_slot`, in `server/src/disk/breadcrumbs.rs`.

**Cost.** None.
