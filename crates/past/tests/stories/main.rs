//! Stories of small worlds whose pasts are written straight into an archive.

mod ages;
mod bisecting;
#[expect(dead_code, reason = "these stories need none of its faults")]
#[path = "../../../wal/tests/log/disk.rs"]
mod disk;
mod folders;

mod reading;
mod rehearsing;
mod restores;
mod studio;
mod trading;
