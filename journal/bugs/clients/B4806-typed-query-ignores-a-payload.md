# B4806. A typed query for the price Gold(5) also found Gold(900)

**Found by** the last outside check of clients, in C# and Rust. 495c5681 has it too.

**How it showed.** `Price.Eq(new Price.Gold(5))` compiled, had to be given a payload, and found every `Gold` offer, against RUN-19.

**Cause.** SQL compares only variants. Both clients wrote the variant's name and dropped the rest. TypeScript takes only the name.

**Fix.** Bindings mark the variants that have a payload, and every comparison refuses one by its column's name: C# throws `BadArguments`, and Rust panics, as it does for a step after a limit. `HasVariantOf` and `has_variant_of` ask what `Eq` used to. A plain variant is compared as before. A game must generate its bindings again to get the fix.

**Not chosen.** Comparing payloads would be a new feature of the query engine. A second generated enum of names would refuse at compile time, but also stops `eq(Figure::Nothing)` from compiling, which is right today. Rust could have sent a name that the node refuses, but the node's hint, to write a variant's name in quotes, would mislead.

**Tests.** `a_rust_query_is_refused_if_it_compares_a_payload` and `a_csharp_query_is_refused_if_it_compares_a_payload_or_names_a_converted_column`, in `conformance/builds.rs`. Both were seen to fail. The players' `match` had the mistake itself, and now asks for the variant.

**Cost.** A game that passed any payload to mean the variant must change that call, and learns so only when it runs. To order by `<` among variants with payloads takes SQL. No time (reasoned).
