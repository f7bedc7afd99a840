//! The attacks that need a token for one world. Any step of them may be refused, which is no error.

use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use reprise_builder::bundled_module;
use reprise_harness::Response;
use reprise_types::Moment;
use serde_json::json;

use super::Harm;
use crate::venue::Venue;

const QUOTA_BYTES: u64 = 1 << 20;
const SQUATS: u32 = 8;
/// Long enough for a call to be committed, and begun on every copy.
const HEAD_START: Duration = Duration::from_millis(300);

/// The holder of a token for one world.
struct Tenant<'a> {
    venue: &'a Venue,
    world: &'static str,
    token: String,
}

/// Builds what the attacks publish, so that no compiler runs beside the nodes.
pub(super) fn prepare() -> Result<()> {
    ["squatter", "siege"]
        .into_iter()
        .try_for_each(|name| bundled_module(name).map(drop))
}

/// A token for the world of this name.
pub(super) fn issue(venue: &Venue, world: &str, quota_bytes: Option<u64>) -> Result<String> {
    let cluster = &venue.cluster;
    let grant = json!({"worlds": [world], "write": true, "quota_bytes": quota_bytes});
    let (path, grant) = (format!("tokens/{world}"), grant.to_string());
    let issued = cluster
        .http(0, "POST", &path, &cluster.token, grant.as_bytes())?
        .success()?;
    Ok(issued["token"].as_str().context("no token")?.to_owned())
}

impl<'a> Tenant<'a> {
    fn of(venue: &'a Venue, world: &'static str, quota_bytes: Option<u64>) -> Result<Self> {
        let token = issue(venue, world, quota_bytes)?;
        Ok(Self {
            venue,
            world,
            token,
        })
    }

    fn ask(&self, method: &str, path: &str, body: &[u8]) -> Result<Response> {
        let path = format!("worlds/{}{path}", self.world);
        self.venue.cluster.http(0, method, &path, &self.token, body)
    }

    fn delete(&self) -> Result<Response> {
        let path = format!("worlds/{}", self.world);
        (self.venue.cluster).http_with_nonce(0, "DELETE", &path, &self.token, &[])
    }
}

/// Deletes a world and publishes it again: under its grant's quota, and then under a smaller one
/// that the operator has set for its name.
pub(super) fn shed_the_quota(venue: &Venue, _: Moment) -> Result<Harm> {
    let tenant = Tenant::of(venue, "miser", Some(2 * QUOTA_BYTES))?;
    let (module, mut harm) = (bundled_module("siege")?, Harm::default());
    tenant.ask("POST", "/publish", &module)?.success()?;
    let mut shed = |allowed: u64| {
        tenant.delete()?.success()?;
        tenant.ask("POST", "/publish", &module)?.success()?;
        let quota = tenant.ask("GET", "/status", &[])?.success()?["quota_bytes"].as_u64();
        harm.breaches += u64::from(quota.is_none_or(|it| it > allowed));
        anyhow::Ok(())
    };
    shed(2 * QUOTA_BYTES)?;

    let (cluster, path) = (
        &venue.cluster,
        format!("worlds/miser/quota?bytes={QUOTA_BYTES}"),
    );
    cluster
        .http(0, "PUT", &path, &cluster.token, &[])?
        .success()?;
    shed(QUOTA_BYTES)?;
    Ok(harm)
}

/// Asks for the plans of two modules that are small to send and costly to compile.
pub(super) fn exhaust_the_compiler(venue: &Venue, _: Moment) -> Result<Harm> {
    let tenant = Tenant::of(venue, "tangle", None)?;
    let indirect = "(call_indirect (type $plain) (local.get 0))".repeat(4600);
    let branches = "(br_if 0 (local.get 0))".repeat(95_000);
    for (body, functions) in [(indirect, 100), (branches, 1)] {
        let module = wat::parse_str(format!(
            r#"(module (type $plain (func)) (table 1 1 funcref) (memory (export "memory") 1)
                 (func (export "reprise_describe")) (func (export "reprise_call") (param i32 i32))
                 {})"#,
            format!("(func (param i32) {body})").repeat(functions)
        ))?;
        // A node may take longer than anyone waits.
        _ = tenant.ask("POST", "/publish?until=planned", &module);
    }
    Ok(Harm::default())
}

/// Again and again, publishes with a ceiling of ten seconds, starts a loop and deletes the world.
pub(super) fn loop_in_deleted_worlds(venue: &Venue, _: Moment) -> Result<Harm> {
    let (tenant, module) = (
        Tenant::of(venue, "squat", None)?,
        bundled_module("squatter")?,
    );
    scope(|scope| {
        for _ in 0..SQUATS {
            _ = tenant.ask("POST", "/publish?ceiling_us=10000000", &module);
            scope.spawn(|| tenant.ask("POST", "/call/squat", b"{}"));
            sleep(HEAD_START);
            _ = tenant.delete();
        }
    });
    Ok(Harm::default())
}
