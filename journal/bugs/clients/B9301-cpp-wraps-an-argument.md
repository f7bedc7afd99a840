# B9301. C++ committed another number than the game gave

**Found by** the outside test of what users of other databases have reported, at 2f4e801e.

**How it showed.** `offer(gold)`, with an `int` that held -5, stored 4294967291.

**Cause.** The bindings declared `const std::uint32_t &`, so the language converted the number before the client saw it.

**Fix.** Reducers, look-ups and comparisons take a number, or an optional one, as it was given. A call with one that does not fit is refused with `bad_arguments`, and a look-up finds nothing.
A query sends such an integer as it is, as TypeScript does, since `x > -5` is a fair question of an unsigned column.
Letting only lossless conversions compile would have been simpler, but every literal `5` is an `int`, so it would have broken nearly every game.

**What the first fix broke (B9905).** It held a `bool` to 0 and 1, so `keys & SHIFT` was refused whenever the key was down. The outside check of the fixes found that. A `bool` now takes the language's own conversion.

**What it cannot see.** The fields of a struct and the items of a list are assigned by the game itself, before the client sees them (B9907). The language forbids narrowing between braces, though g++ only warns of it.

**Test.** `a_number_that_cpp_would_have_wrapped_is_refused_or_compared_truly`, in `conformance/c_only.rs`.

**Cost.** A comparison for each number. A lambda or a pointer to a member that spelled out a generated function's parameter types needs `reprise::Argument<T>`.
