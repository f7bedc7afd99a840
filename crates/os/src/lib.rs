//! What differs between operating systems, so that the command and a local cluster can run on a developer's laptop.
//!
//! Linux has everything. Another Unix, such as macOS, has what POSIX gives. Windows has what the standard library
//! gives, and each function says what is lost there. Only Linux keeps all the promises of a cluster in production.
//!
//! The branches for other systems also compile on Linux, where `./x nightly systems` follows the tutorial with them.

pub mod clock;
pub mod fs;
pub mod machine;
#[cfg(any(not(unix), test))]
mod plain_files;
pub mod ports;
pub mod process;
pub mod signal;
#[cfg(unix)]
mod signal_handlers;
pub mod tcp;
