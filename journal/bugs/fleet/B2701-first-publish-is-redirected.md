# B2701. A first publish over HTTP made its world, and was then answered 307

**Found by** the outside check of the core.

**How it showed.** On six nodes, three of six publishes to new names got 307, which says that nothing ran. Each left a world with no module. A client that follows a redirect without its token, as most do, got no further.

**Cause.** A node decides whether to pass a request on before it reads the body. This world did not exist then. The publish made it, the directory placed it on other nodes, and a redirect was all that was left.

**Fix.** A publish whose world turns out to be elsewhere is passed on then, with the module that has been read. Webhooks already had a client of their own for the same case. Both now use the ordinary forwarding, and that client is gone.
Its guard against going round in a circle had stopped working, since the proof of a client's address had taken the same header.

A publish that gets 503 or 504 may still have made its world. It has no module, as after `reprise world create`, and the retry fills it. Undoing the creation could delete a world that another publish is filling.

**Test.** `names::a_publish_that_makes_its_world_on_other_nodes_is_passed_on_to_them`.

**Cost.** The first node holds the module until the other has answered.
