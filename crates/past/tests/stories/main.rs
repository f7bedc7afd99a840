//! Stories of small worlds whose pasts are written straight into an archive.

mod bisecting;
mod reading;
mod rehearsing;
mod studio;
