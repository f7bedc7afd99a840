# N25. Any node holds the secrets for every world

**This is fixed for readers that are given secrets of their own, and open for the rest.**

**How it showed.** What a reader with no copy of a world was started with deleted that world.

**Cause.** Every node was given the owner's token, and the one secret that makes tokens and proves a node. And a peer was believed in everything: it could ask for any
world's log, and send the directory any order. Taking away only one of the three would have gained nothing.

**What is promised.** The design's faults are crashes and bad disks, and GUARANTEES.md says that nodes do not lie. So no promise was broken, but a node held more than its role needs.

**Fix.** `reprise cluster reader` writes a file for one reader, in place of `secrets.json`. [SECURITY.md](../../../docs/operate/security.md#confined-readers) has its use.

| It had | It has | Where |
|---|---|---|
| The owner's token | Its hash. The command joins on the reader's behalf | `server/src/keys.rs` |
| The key that makes tokens | A public key. Every token now has a signature beside its keyed hash, which the other nodes still go by | `actor/src/access/keys.rs` |
| The proof of being any node | A key for its own id | `server/src/peers/handshake.rs` |
| Its peers' trust | A part in the worlds that it is listed for. In the directory it can follow, and mark its own copies ready | `replicator/confinement.rs`, `replication/src/distrust.rs` |

**Tests.** `security/confinement.rs`. In one, a node that holds nothing back speaks with the stolen key, and can neither copy nor delete a world; with the cluster's secret it can.
There are others beside the code, and in the scenarios' `hostile.rs`. The simulator has no confined readers.

**Cost.** Tokens are 128 characters longer, and making one takes a signature. The peers' hello has one more field. A confined reader checks a signature for each request, sends new
players to a voter first, shows no history, and cannot ask for another primary of the directory or save it after a loss. A primary that has not heard of its copy does not serve it.

## What a review broke

| How it showed | Fix | Test |
|---|---|---|
| Three empty founders took an honest reader's founding, but not its word for the log. They began an empty directory under the old id, which the reader followed | Its founding is never taken, and counts as an objection to a new one | `empty_founders_that_it_reaches_begin_no_other_history` |
| A rogue claimed a voter's disk in its pings, and `node lost` for the rogue shut that voter out for good | Such a ping is dropped | `whoever_claims_a_voters_disk_with_its_key_does_not_get_that_declared_lost` |
| One that was silent when its copy was removed had five seconds in that world whenever it came back, enough to end it | The seconds count from its last message before | `one_that_was_silent_when_it_lost_a_world_cannot_come_back_to_end_it` |
| It could acknowledge the directory's entries under the Raft id that a voter would have after its next reboot | An id, and what was acknowledged under it, is forgotten when another node shows it | `a_copy_that_is_not_trusted_loses_an_id_that_it_took_before_its_owner_came` |
| It could show another id just before the owner came, and what it had acknowledged then counted for the owner | That is forgotten as soon as a copy without a seat shows another id | `what_it_acknowledged_under_an_id_is_forgotten_as_soon_as_it_shows_another` |
| A new primary could seat the owner without having heard from it, and then had it commit an entry that the others had replaced | The id is forgotten when its owner is seated, too | `what_it_acknowledged_under_an_id_is_forgotten_when_the_owner_is_seated` |

## What cannot be had

- **A node that is given `secrets.json` has what is in it.** That file, with the owner's token, and the flags that take it are part of the fixed interface.
- **A node has every token that is shown to it.** The interface has any node take `Authorization: Bearer` with the owner's token, and a node that repeats the request elsewhere
  sends the very bytes that the owner would. Even a hash of it is checked only after it has arrived.
- **A voter of the directory has every world.** As its primary it lists any copy and deletes any world, and it takes four copies to outvote a liar.
- **Any node that votes can become one,** since the directory is promised to repair itself with no operator. An intruder need only behave until then. It must
  also make passes for any account while the directory is down, and those are good wherever the player goes.

## What is left to try

- A voter could be confined until it gets a seat in the directory. That would only make an intruder wait, and needs passes that name the node which made them.
- What a confined reader can still see and do is in [KN-24](KN-24-reader-is-shown-the-owners-token.md).

`tests/known-bugs/operator-1/any_node_has_everything.py` shows what is open, and is expected to fail.

## Second reading

The first three arguments hold. The fourth holds only because any node that votes may be given a seat in the directory, which is a choice. So a fix exists for all but the directory's own nodes, and it needs a new design. **None of it is built.**

1. **Two kinds of voter.** The operator names at least four *core* nodes, which alone have `secrets.json`, and among which the directory repairs itself. Every other node has its own key, as a confined reader does, and may vote in game worlds.
2. **Links between such nodes.** Two of them share no secret, so each shows a certificate for its id that a core node has signed. Each message is screened by the directory's list of copies, and a copy without a seat may not end or abandon its world.
3. **Passes name their maker.** Such a node signs passes and guests' tokens with its own key, and they are good only in the worlds that it holds. A guest who goes on to another world has to trade theirs at a core node.
4. **Worlds' secrets, the archive and messages.** Each world gets its own sealing key, and credentials for its own prefix of the archive. A parcel is believed only from a voter of the world that sent it.
5. **Administrators** show such a node only a token that is made for it, as they now do a reader.

It would give a cluster of three nothing, since each node there is a core node. It changes the peers' handshake, the tokens and the archive's set-up, and a guest could no longer change worlds while the core is down.
