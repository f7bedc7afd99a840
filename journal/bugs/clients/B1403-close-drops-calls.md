# B1403. `close()` dropped the calls that were made just before it

**Found by** the outside review of the design.

**How it showed.** Twenty players each made a call and closed. At most two calls ran.

**Cause.** Rust and TypeScript gather calls for a frame, and the goodbye went first. C# sends each at once.

**Fix.** A close that the game asks for first sends the waiting calls, as far as the window allows.

**Test.** `calls_that_are_made_just_before_closing_are_sent_before_the_goodbye` in the conformance suite.

**Cost.** None.
