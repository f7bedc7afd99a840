//! Copies that replay a world and serve its players, but have no vote.
//!
//! The directory tells a node which worlds to hold ([`tenancy`]). The node then asks the voters for
//! the log by itself ([`following`]), and they send it to whoever asks ([`followers`]). So the
//! voters never consult the directory about a read copy, and nothing about one is in a world's log.

mod followers;
mod following;
mod tenancy;

pub(super) use self::followers::Followers;
pub(super) use self::following::Following;
pub(super) use self::tenancy::Tenancy;
