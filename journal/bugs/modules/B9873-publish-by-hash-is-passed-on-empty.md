# B9873. A publish that came by its hash, and created a world elsewhere, was answered with 412

Found by the outside check of the quicker core, in 3 runs of 3 on seven nodes. [Sending modules by their hash](../../decisions/modules-cross-once.md) caused it, and it was never released.

**How it showed.** The answer said that nothing had been done, though the world had been made. The command recovered by uploading the module again.

**Cause.** The node passed the publish on with its module, but with the client's headers, which gave its length as 0.

**Fix.** A request whose body a node holds is passed on with that body's length, and without the hash.

**Test.** `a_publish_that_came_by_its_hash_is_passed_on_whole`. It tests the headers, and not the path through real nodes.
