# B622. A paused world came back from a restore running

**Found by** the outside test of the operator's tools.

**How it showed.** After a rewind and a loss of the cluster, the faulty module ran with no publish.

**Cause.** A restore always ended with `Open`.

**Fix.** `World::restoration` ends with `OpenPaused` if the world is paused.

**Not done, or failed.** At first that let a rewind take a user's copy of its spare for its own, and delete it, which an existing test caught. A copy under one of a rewind's own names is therefore not paused.

**Test.** `restored_settings::a_rewound_template_is_a_template_and_its_copies_are_paused_as_it_is`.

**Cost.** None.
