# B9913. A prediction is wrong if an unread property hands a generator to a helper

**Found by** the outside check of the last fixes after 2f4e801e. [B8805](B8805-prediction-ships-a-secret.md)'s fix caused it, [B9935](B9935-pruner-drops-effects.md)'s missed it, and 2f4e801e passes.

**How it showed.** With `{ sword: roll(dice, 100), bow: roll(dice, 100) }`, where `roll` calls `next()` on its argument, the bow is predicted as 71 and is 94. So it goes if the generator is a closure. What the world confirms is right.

**The promise.** A prediction runs the same reducer as the world, with the same constants.

**Cause, as read.** `effectsOn`, in `sdk/typescript-module/prune.js`, takes a function to change its argument only if it writes to it, and not if it calls it or one of its methods. Nor is a closure among the `holders`. So `sword` is dropped.

**Fix.** A value that names a generator has an effect if it reaches a function that calls one of its arguments, or a method of one.

**Cost.** Such a property reaches players.

**Test.** The last case of `an_unread_property_stays_if_working_it_out_changes_what_a_prediction_reads`, in `cluster/prediction.rs`. No outside check has tried this fix.
