# B8807. `find` and `filter` missed the rows of an `EVERY` result once they had moved up

**Found by** the outside test of a studio's first game at 2f4e801e.

**How it showed.** In TypeScript, once the first group of a sampled result had emptied, `find` gave nothing for any other.

**Cause.** An index held rows by their objects. A kept row was put in its new place, and clearing its old one took it out again. Two equal rows could also be one object.

**Fix.** An index holds rows by their keys. C# makes an object for each key, and did not have the fault (read).

**Tests.** `sdk/typescript/tests/rows.test.js`, which was seen to fail.

**Cost.** Each group of an index is a map, where it was a set.
