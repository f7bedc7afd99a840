# B9304. A variant named `INFINITY` gives C++ bindings that do not compile

**Open.** Found by the outside test of bindings and reports at 2f4e801e.

**How it showed.** An enum has the variants `DUEL` and `INFINITY`. `reprise generate` succeeds. A file that includes only `world.hpp` fails with "expected identifier before ‘(’ token". 3 of 3 runs. With `ENDLESS` it compiles. `NAN` is likely to do the same.

**The promise.** `sdk/c/README.md`: "A name that is a keyword or a common macro gets an underscore." It takes plain use.

**Cause, as read.** The list at `crates/bindings/src/cpp.rs:11` lacks most of the macros that `reprise.hpp` itself brings in, here by `<cmath>`.

**A fix to try.** Escape every name that the client's own headers and the compiler define. A test can get them from the compiler.

**Script.** `tests/known-bugs/connectors-6/b9304_variant_named_as_a_macro.py`.
