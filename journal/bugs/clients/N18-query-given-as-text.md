# N18. TypeScript's `query` threw if it was given text

**How it showed.** `presence::a_tab_whose_scripts_are_frozen_stays`, whose page passes SQL from plain JavaScript, met a `TypeError`. No release had it.

**Cause.** N2's fix reads a private field of the query, which neither text nor a query from another copy of the library has.

**Fix.** Anything else is sent as its text, as before.

**Test.** That one, unchanged.
