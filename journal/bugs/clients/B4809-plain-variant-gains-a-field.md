# B4809. An old TypeScript client's calls were refused once a plain variant gained an optional field

**Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** `Gold` became `Gold({tip: option<u32>})`, and the plan said that clients carry on. `buy({ by: { tag: "Gold" } })` was refused with `bad_arguments`. C# committed.

**Cause.** TypeScript packs by the world's type, and took a missing payload for `{}` only if that type had no fields.

**Fix.** A missing payload stands for `{}` if all its fields are optional. That is in `variantOf`, so `filter` and `find` follow too: by reading, they missed such rows.

**Test.** "a plain variant that has gained an optional field is sent and found without it", in `cache.test.js`. It was seen to fail.

**Cost.** Plain JavaScript may now leave out such a payload by mistake, as it could each of its fields. No time (reasoned).

**Found later.** `filter` still misses the rows in which the new field is set: [B5303](B5303-old-filter-misses-grown-rows.md).
