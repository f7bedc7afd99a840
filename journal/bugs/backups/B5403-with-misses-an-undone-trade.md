# B5403. `--with` misses an undone trade if either world had been restored before

**Open** in part. **Found by** the outside check of the fixes of restores.

**How it showed.** A hub paid a shop, and went back to before it. `restore --world shop --with hub` exited with 0, and the shop had a coin that was never paid, if either had been restored once before.

**Cause.** If it was the hub, the shop had heard from a life that is no forebear of the hub's last. If it was the shop, its state does not say what its forebear had heard.

**Fix.** [B5404](B5404-with-an-earlier-life.md)'s check refuses the first.

**What remains.** The second. It takes replaying each forebear of the plan, and a rule for which of their losses have been accepted. That was not tried, for lack of time.

**Test.** The finder's script, `b5403_with_misses_an_undone_trade.py`, with `hub` or `shop`.
