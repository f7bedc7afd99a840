# B9408. A secret that was set during a restore was acknowledged, and then lost

**Fixed.** **Found by** the outside test of tokens and access at 2f4e801e.

**How it showed.** While `restore --replace` sent a world's rows, `secret set` exited with 0. The restore failed on its hash, and its repeat erased the secret. An order that came before the first step was erased at once.

**Cause.** A world obeyed orders in any state, and a node held them back only from a match that awaited its template.

**Fix.** A node refuses orders, as `unavailable`, to a world that the directory has made for a pending name, until that has opened. From revision 9 a half-restored world refuses them too, which covers copies and forks, of which the directory knows nothing.
The refusal leaves no receipt, so the command's own retry goes through if the world opens in time. A quota is still taken: no step erases it, and a restore may need a larger one.

**The rest.** A copy that was restored into a world with no module still erased the orders that that world had before the first step. From revision 9 the world refuses that step if it has a setting, a secret or a sender, and says to delete it or choose another name.
The world decides, and not the command, so an order that comes just after the command has looked is safe too. Keeping the orders instead would spoil the hash that the restore must come to.

**Test.** `world/tests/scenarios/unopened.rs` and `cluster/unopened.rs`.

**Cost.** The rows `unopened_worlds_take_no_orders` and `restores_erase_no_orders`, at revision 9.
