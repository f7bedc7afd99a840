# B8302. `restore --replace` deletes a world whose successor does not fit

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** A bug emptied a world, and its neighbour grew. The dry run passed. The restore deleted the world, and failed with "nearly full", as did each repeat. On nodes at their limit of worlds, even a tiny world was down for 10 to 20 s.

**Cause.** Room was first asked for after the record.

**Fix.** [The check](../../decisions/checked-restores.md) asks a node, which places the new worlds as the directory would once the old had gone, against what each node last said that it had left. The filling then waits up to a minute for the old worlds' room to be freed. The owner's replacement is created even on crammed nodes, since it takes one copy's place.

**Cost.** Nothing is set aside, so a neighbour that grows in those seconds can still take the room. The name then stays pending. The reserve for indexes of visible rows is counted on neither side.

**Test.** `restore_checks::a_world_is_replaced_only_if_its_successor_will_fit`, which also replaces a world that takes over half of its node.
