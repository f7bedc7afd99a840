//! One module for each target.

pub mod client_frames;
pub mod inputs;
pub mod log;
pub mod module;
pub mod peer_messages;
pub mod schema;
pub mod server_frames;
pub mod snapshot;
pub mod sql;
pub mod websocket;
