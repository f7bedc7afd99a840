# A second reading of what restores have added to every node

A second reader read the directory's new tables and routes, the expiry of matches' archives, what a world hears, and the planner's stories. Whatever is not said to have been run is from reading.

## What broke

| Fault | Fix | Test, which failed without the fix |
|---|---|---|
| **A lost message.** A tenant's ledger has no ids for other tenants' worlds, so its `--replace` or rewind left them out of what the deleted world had heard. If the cluster was then lost while such a peer's archive lagged, `restore --all` kept one side of the message and said nothing | A removal names peers by name and nonce, and the directory looks them up | `so_does_a_life_that_a_tenant_has_replaced…`, which lost one crate of six. The rewind has the same change and no test of its own |
| **Dropped messages.** A live template that was held during the upgrade counted as a fork, so its matches expired with their messages. So did a successor of such a state, and one that an earlier command had filled | A third state, *may be a fork*. The matches are held, and stay while they have messages | `so_is_a_match_of_what_may_be_a_fork…`. The test for an earlier command was written with its fix |
| A token's record could give its own name a position of 2^64 − 1. The next world of that name would overflow it (reasoned). Such floors also passed the bound on the table's rows | A confined token's record has no floors, and any token's positions are bounded | `a_token_gives_no_name_a_position…` |

The first fix for forks only changed the guess at the upgrade, and its test still failed. A match that begins at revision 8 from a template that is still at 7 is told nothing, and every untold world was a fork.
The cost of the third state is that the matches of an old staging fork stay once they have sent something, until they are deleted or the fork is made again.

## What held

- **Expiry** removes only folders with the name and nonce of a row that the directory wrote for a match of revision 8. The rule itself spares a match that is listed or that a restore has touched, so a stale view or a later era removes nothing more.
  A reused key has another nonce. Each cluster and era has its own lists. The floor is the one that prunes worlds, so wrong clocks and a changed retention act as they do there. A late spool can leave files behind, and removes none.
- **A deletion that has no room for what was heard** goes by an older rule, which the directory notes as forced, so a restore to about then is refused. Both halves now have tests.
- **A stale directory** makes a deletion wait, or count as forced. It settles no message, which now has a test.
- A fence lapses by the directory's time, which never stands still. A token that only reads can change nothing, and its ledger is narrowed.

## The stories

Forty stories were never told without a rule. 39 faults were put into the planner, one at a time. 38 of the stories failed under at least one, but some only under a fault that was not their subject:
`an_earlier_time_does_not_undo_the_closing…`, `an_age_is_not_counted…`, `a_loss_that_was_accepted…`, `no_input_beyond_the_point…`, `a_restore_that_was_played…` and both in `requests.rs`.
None failed `worlds_are_restored_together_again…` or `a_restore_that_was_cut_short_gives_way…`.

Five faults passed every story. The model of coins was not run with them.

| Fault | Verdict |
|---|---|
| An unreadable directory of a later cluster is passed over | It would restore the cluster before. `nor_if_the_later_ones_is_damaged` now fails with it |
| A fenced world's archive need not reach its fence (`catalog_of`) | To a time, another check refuses the same. No story has it for a restore to the end |
| A successor that has no module in the cut keeps its birth (`Search::successors`) | No story |
| A line that only goes back is asked again about accepted losses | No story |
| A cluster with no live world is not treated as empty | No story |

The table of moved tests has a row for each group of real-node restore tests that was deleted. Those with no story were about the mark, which is gone. The stories write every record as the owner, and do not run the command.

## What is left

Both have since been [reproduced and settled](last-losses-of-restores.md).

- A tenant's record is believed about how far its world had heard. A false position for a peer whose nonce it knows would make `restore --all` go back to before that record, or refuse, while the peer lives.
  Repeated records can also push others' rows into the forgotten spans, whose list has no bound, and can keep superseding the owner's plan. Revoking the token ends only the last.
- A cluster expires its matches without knowing of another that shares its archive. If it runs on for a whole retention, a name that the other has left pending for one of them can no longer be filled.
