# U3. A client resumed its view after its copy was caught wrong, and kept the wrong rows

**How it showed.** The copy was caught and rebuilt at once, but `reprise subscribe` resumed by its position, and showed the wrong balance
for good.

**Cause.** Any node resumed any view by its position alone, and nothing told other nodes that a copy had been wrong.

**Fix.** A new input, `Doubt`, changes nothing in the world. When a copy comes to one, its view actors refuse to resume from before it, and
its gateways close each connection that had resumed a view, since that may have come from the wrong copy before it was caught. The primary
logs a doubt when it has heard hashes other than its own, so the wrong copy need not survive. A copy that fails an audit or panics asks for
one itself, of each new primary, until it has seen it. Meanwhile an empty file, `doubt-WORLD`, has its next process ask too. A copy that
ends before it is caught, or that never comes back to ask, is not doubted: that is N7.

**Test.** `a_view_that_a_wrong_copy_served_is_loaded_again` and `a_view_is_loaded_again_even_if_the_wrong_copy_dies_before_it_is_caught`, in
`cluster/divergence.rs`. They wait for a reload that a node has forced, since a client's own refresh would mend the rows too.
The scenario `flipped_module` shows the doubt that follows an audit, and `doubt_outlives_the_process` one that is owed across a power cut.

**Cost.** A new kind of input. After any rebuild, every client of that world that has ever resumed on its present connection reconnects,
loads its view and misses events, on whichever node it was.
