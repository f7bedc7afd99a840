# K16. A keyed call ran twice across a restore or a rewind

**How it showed.** A transfer was repeated with its idempotency key after the world had been restored, and was paid again.

**Cause.** A restore sent the tables, and not the receipts of keyed requests.

**Fix.** `Restoration::Carry` brings them, once the rows are in. Each such step names the state that its receipts are true of, and is refused in any
other. They are checked as they arrive, get a whole new lifetime, and are dropped if that restore never opens. A tenant may bring only as many as its
world could have held.

**Test.** `histories::a_keyed_call_that_is_repeated_after_a_restore_gets_its_first_outcome`, and two in the world's `restoring` scenarios.

**Cost.** A restore also sends up to ten minutes' receipts, one step at a time.
