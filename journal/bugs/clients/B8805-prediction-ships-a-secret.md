# B8805. `predicted.js` had secrets that only shared a file or a statement with what a prediction uses

**Found by** a studio's trial of prediction at 2f4e801e.

**How it showed.** A predicted reducer read `balance.speed` from a JSON file, and players got `balance.code` too. So they got all of a CommonJS file, and `CODE` in `const [SPEED, CODE] = […]`.

**Cause.** The pruner kept or dropped a declaration whole.

**Fix.** Plain patterns are divided into a statement for each name. An object literal loses the properties that no kept code reads, at any depth, and the bundle is shaken again until nothing more goes.
An object stays whole if it is passed on, spread or indexed by a variable, or if a kept property may reach it by `this`: the prediction then does use it. A CommonJS file of the project's, and a pattern that cannot be divided, are refused.

| Option | Verdict |
|---|---|
| Refuse a default import of JSON | It breaks the commonest way to keep a game's balance, and leaves `const CONFIG = {…}`, which leaks in the same way |
| Find uses by the variable's word | A message such as "against the rules" would count as a use of all of `rules`, and silently keep the secret |
| Bring a parser | The project's only tool is esbuild, and a second would have to be embedded in the binary |
| **Have esbuild do the parsing** | Built. It prints a literal with each part on a line once the first is, and its `define` replaces only true references |

**What the first fix broke.** The outside check of the fixes found three faults that it had caused, and one that it had missed.

| Id | What went wrong | Mended by |
|---|---|---|
| B9901 | esbuild prints a comment in a literal on a line of its own, so it was taken for a part. `generate` crashed, or the wrong items were predicted | Comments are dropped first, by esbuild too |
| B9902 | A method that came by a spread, or from another object, lost what it reads by `this` | The rule is turned round: a call keeps its object whole, unless the method is known to have no `this` |
| B9903 | In `{ sword: next++, bow: next++ }`, dropping `sword` changed `bow` | A property stays if working it out may change a variable that clients get |
| B9904 | The secret stayed if a comment had the word "this", a key was an enum's member, or the variable's name was not ASCII | `this` is found by `define`, and numbers are keys |

Each came of reading the printed text with a pattern of our own where esbuild could have been asked.

**Left.** Players get an array, a class and a table's declaration whole, with that table's defaults and rule. The guide says so. They also get a property that calls something which a call has made and a prediction uses, since that may be a generator.

**Tests.** Three in `cluster/prediction.rs`: for what is left out, what must stay, and what is refused.
`a_script_is_refused_if_another_reducer_would_go_to_clients_with_a_predicted_one` used a pattern that is now divided, so its two reducers now share an array.

**Cost.** A few more runs of esbuild for each object that is trimmed.
