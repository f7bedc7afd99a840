# N7. A view keeps the wrong rows of a copy that ended before it was caught

**Open.**

**How it showed.** A bit flipped in a row, a client loaded it, and the node was killed before its audit. The client resumed its view on another
node, and still showed the wrong balance after the row had been written again.

**Cause.** A [doubt](bug-U3-view-keeps-wrong-rows.md) is logged only once some copy is known to have been wrong. Here none ever is.

**What a fix needs.** A resume would have to carry a hash of the client's rows, which version 1 of the client protocol has no room for. To
doubt every copy that ends would lose the events that a resume promises, at every failover.

**Test.** `tests/known-bugs/small-print/n7_uncaught_copy_leaves_wrong_view.py`, which is expected to fail.
