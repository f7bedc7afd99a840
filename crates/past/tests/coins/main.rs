//! A model of worlds that trade coins and are deleted, lost and restored. It drives the real planner and the real rules
//! of the directory, and after every step each coin must be in exactly one place.
//!
//! Only an accepted loss or a deletion without a state excuses a coin, and then only those that it has touched. The
//! worlds are not real, so a history takes milliseconds. `REPRISE_HISTORIES` says how many to play, `REPRISE_FIRST_HISTORY`
//! where to begin, and `REPRISE_TRACE` has each step printed. `stories/restores` tests the reading of real archives.

mod archive;
mod count;
mod histories;
mod model;
mod operator;
mod retention;
mod scale;
mod scenarios;
