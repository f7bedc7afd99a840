# B9408. A secret that was set during a restore was acknowledged, and then lost

**Found by** the outside test of tokens and access at 2f4e801e.

**How it showed.** While `restore --replace` sent a world's rows, `secret set` exited with 0. The restore failed on its hash, and its repeat erased the secret. An order that came before the first step was erased at once.

**Cause.** A world obeyed orders in any state, and a node held them back only from a match that awaited its template.

**Fix.** A node refuses orders, as `unavailable`, to a world that the directory has made for a pending name, until that has opened. From revision 9 a half-restored world refuses them too, which covers copies and forks, of which the directory knows nothing.
The refusal leaves no receipt, so the command's own retry goes through if the world opens in time. A quota is still taken: no step erases it, and a restore may need a larger one.

**What is left.** A copy that is restored into a world with no module erases the orders that that world had before the first step.

**Test.** `world/tests/scenarios/unopened.rs` and `cluster/unopened.rs`.

**Cost.** The row `unopened_worlds_take_no_orders`, at revision 9.
