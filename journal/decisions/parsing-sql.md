# How much of `sqlparser` to use

## The problem

Any player can send SQL, and view changes bring about 10,000 queries a second. We accept a small
subset, and a clause that we do not support must be refused: ignoring a `HAVING` or a `LEFT` gives a
wrong answer.

## Options

1. **Parse with the whole grammar, then inspect the tree.** In version 0.64 a `Select` has 24 fields,
   a `Query` 10 and a table 11. We would use about ten in all, and have to check that each of the
   rest is empty, again at every upgrade.
2. **Use its tokenizer and its `Parser`'s token methods, under a grammar of our own.** That came to
   under 500 lines.

We wrote the second on a suspicion, and then tried the first's parser (generic dialect, default
features) in a scratch program to see whether the suspicion was fair. On a busy 32-core machine:

| | Whole grammar | Ours |
|---|---|---|
| A chunk query or a join on location | 9.9 µs to parse | 3.3 to 3.6 µs to parse, bind and plan, on a similar mix |
| `x = 1+1+…`, 16 kB | Parses in 9 ms; cloning the tree overflows a 2 MB stack | Refused at the first `+` |
| `WHERE interval = 1` | A syntax error | A column |
| `WHERE user = 1` | A call to a function | A column |

**Our wrong guess** was that nesting would make its backtracking exponential. We tried 13 kinds of
unclosed nesting up to 48 deep, and the worst took 1 ms. Its recursion limit works, too. But a chain
of operators is not recursion to the parser, only to whatever walks the tree afterwards.

## Decision

The second. What is outside the subset has no rule to match, so it cannot be ignored, and the token
that failed picks the advice in the error. The price is that each new piece of SQL needs a few lines
of grammar.
