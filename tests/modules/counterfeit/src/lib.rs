//! Lanternfall, except that anyone can offer a lantern from someone else's pack, and it stays in that
//! pack too. `build.rs` plants the bug.

include!(concat!(env!("OUT_DIR"), "/lib.rs"));
