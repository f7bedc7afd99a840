# B8316. A world whose failed outcomes came to over 32 MiB could not be restored

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** A held outbox filled with 44,100 messages, and each outcome then failed with a long error. The drill passed, and every restore failed with "the outbox is larger than any world's".

**Cause.** A restore allowed twice the outbox's limit. But a failed outcome adds up to 1.5 KiB to a request, which may weigh only 256 bytes.

**Fix.** From revision 9 the bound is worked out from those limits, and comes to 128 MiB. A tenant's state is still held to its quota. Bounding the errors of a live world instead would not have mended the archives that exist.

**Test.** `a_full_outbox_whose_every_outcome_has_failed_is_restored`, in `world/src/outside/restoring.rs`.

**Cost.** The row `restores_failed_outboxes`. A cluster that is held at revision 8 still refuses such a state.
