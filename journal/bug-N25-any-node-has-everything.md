# N25. Any node holds the secrets for every world

**This is open, and no fix has been tried.**

**How it showed.** What a reader with no copy of a world was started with deleted that world.

**Cause.** Every node is given the owner's token, and the one secret that signs tokens and proves a node.

**A fix to try.** Give nodes only a hash of the owner's token, sign tokens with a key that only the directory's voters have, and let a node fetch only the worlds that it is listed for.

**Test.** `tests/known-bugs/promises/any_node_has_everything.py`, which is expected to fail.
