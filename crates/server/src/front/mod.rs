//! The public port: players' WebSockets, HTTP and PostgreSQL's protocol, and who may use them.

pub(crate) mod address_limiter;
pub(crate) mod clients;
pub(crate) mod http;
pub(crate) mod issuer;
pub(crate) mod metrics;
pub(crate) mod postgres;
pub(crate) mod scrapers;
