# N101. The simulator's operator declared a machine lost while its last message was fresh

**How it showed.** Seed 1100007348 broke `no breakdown`: `node lost` was refused with "node `1` is running; stop it first", two seconds after node 1 had lost its power.

**Cause.** The network had held up one of node 1's last messages for 1.7 s. Node 3 had thus heard from it 0.3 s before, and was right to refuse. The product was not at fault.

**Fix.** The operator waits for the next inspection if a sound node says that the machine is within reach, and a message from it really has just arrived (`seems_alive`).
A refusal still fails the seed, and the 20 s for recovery are the same.

**Test.** `the_operator_waits_while_a_late_message_keeps_a_dead_machine_within_reach`, with the scenario `last_words_come_late`.

**Cost.** None.
