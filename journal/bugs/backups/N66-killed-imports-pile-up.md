# N66. Imports that were killed piled up without a bound

**How it showed.** An import of 27 MB was killed before its last step, and run again, thirty times. Nodes of 1,000 MB came to 1,600 MB, for an empty world.

**Cause.** The parts of [an import](N23-import-is-half-applied.md) wait for ten minutes among their caller's receipts, and the owner's room for those has no end.

**Fix.** A world lists each caller's waiting imports. A part that would take them beyond the weight of four of the largest, or beyond 256 imports, is refused, and its import ends with nothing changed.
The refusal names the import that has waited longest, which can be discarded. Otherwise the killed ones expire within ten minutes, since a refusal renews nothing.

The first fix dropped the oldest imports instead. That broke HTTP.md's promise that parts are kept for seven minutes, and no one can tell a killed command from a slow one.

**Test.** `imports_that_are_left_unfinished_are_bounded_and_yet_keep_their_seven_minutes`, `an_import_too_many_is_refused_until_another_has_ended` and `many_small_imports_can_wait_side_by_side`,
in the scenarios of `world`.

**Cost.** After four of the largest imports have been killed, or beside four that are running, another must wait up to ten minutes, or use `--piecemeal`.

## In many worlds

That bound is an eighth of a node's memory for each world, so eight worlds could still fill a node. Ten worlds on nodes of 128 MB took 64 MB of parts, and refused none.

Each node now adds up what each caller has waiting in its worlds. They have a quarter of its memory in all, and its pings name those who hold more than is left of that. So the first may take an eighth, and the next a sixteenth.
While a voter of a world names a caller, gateways log that caller's parts with no room, so that every copy refuses them alike.
Such an import ends, which makes room for the others. Those that wait keep their time, and can be applied or discarded.

The first form of this had one sum for all callers, so one token's abandoned imports had every other's refused for ten minutes.

The test of both is `unfinished_imports_in_many_worlds_take_only_a_share_of_a_node`, in `tenants/importing.rs`.

**Cost.** One more field in a ping. Once three callers have each taken all that they may of a node, a fourth may have room only for an import of half the largest size, and `--piecemeal` is the way round.
An administrator's keyed results of over 256 bytes count as parts. The sum is a moment old, so parts that were already on their way pass it. What takes a caller past an eighth costs the others nothing.
