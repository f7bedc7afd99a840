# B1308. A rewound match was no match, and a rewound template no template

**Found by** the outside test of stores and rewinds.

**How it showed.** The match's key was refused, and it never expired.

**Cause.** The rewind kept its own list of what to carry.

**Fix.** It saves the `WorldSettings` of [B619](B619-templates-and-matches-lost.md), and gives them back as a restore does.

**Test.** `restored_settings::a_rewound_template_is_a_template_and_its_copies_are_paused_as_it_is`.

**Cost.** None.
