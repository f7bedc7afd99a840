# B512. After an enum got its first payload, a client without bindings held one value in two forms

**Found by** the outside test of clients and views.

**How it showed.** Old rows kept `"Ore"`, and new ones had `{ tag: "Ore" }`.

**Cause.** The TypeScript cache copied unpacked values to the new schema as they were.

**Fix.** A value whose type has changed is packed by the old type, and unpacked by the new.

**Test.** `sdk/typescript/tests/cache.test.js`.

**Cost.** None.
