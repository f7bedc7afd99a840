# B1404. After a parameter grew, `call_json` on a `World` was always refused

**Found by** the outside review of the design.

**How it showed.** The node found bytes left over.

**Cause.** The arguments were packed for the live reducer, and then widened as if the bindings had packed them.

**Fix.** `call_json` signs its call, and the bindings' types are not applied to a call that is signed while they are out of date. `call` on a `World` still takes the bindings' types.

**Test.** `a_call_by_json_is_packed_once_for_a_reducer_that_has_grown` in the conformance suite.

**Cost.** None.
