//! What each administrator's token may do. The tokens themselves are not kept, so neither a log
//! nor a backup gives one away.

use reprise_store::{Store, Tables};
use reprise_types::Identity;
use reprise_types::input::Invocation;

use super::rules::{Refusal, check_name};
use super::schema::{BY_NAME, Rule, TOKENS};
use super::{key, unpack};
use crate::limits::{MAX_TOKEN_WORLDS, MAX_TOKENS};

/// What one token allows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// For people.
    pub name: String,
    /// Names of worlds. One that ends in `*` stands for all that begin as it does.
    pub worlds: Vec<String>,
    /// Whether it may change those worlds, and not only read them.
    pub may_write: bool,
}

/// Every token that has not been revoked, with the identity of its holder.
pub fn grants(tables: &Tables) -> impl Iterator<Item = (Identity, Grant)> {
    tables.rows(TOKENS).map(unpack_grant)
}

/// What this administrator may do, unless the token has been revoked.
pub fn grant_to(tables: &Tables, holder: Identity) -> Option<Grant> {
    let row = tables.get(TOKENS, &key(&holder.administrator_number()?))?;
    Some(unpack_grant(row).1)
}

/// The holder of the token with this name.
pub fn grantee(tables: &Tables, name: &str) -> Option<Identity> {
    let row = tables.get_by(TOKENS, BY_NAME, &key(name))?;
    Some(unpack_grant(row).0)
}

/// Lists a token. Its number must be random: a cluster that is founded again with the same secret
/// would count from the start, and bring old tokens back to life.
pub fn issue_token(number: u64, grant: &Grant) -> Invocation {
    let Grant {
        name,
        worlds,
        may_write,
    } = grant.clone();
    Rule::IssueToken.call(&(number, name, worlds, may_write))
}

/// Ends a token for good.
pub fn revoke_token(number: u64) -> Invocation {
    Rule::RevokeToken.call(&number)
}

pub(super) fn issue(store: &mut Store, row: &[u8]) -> Result<(), Refusal> {
    let (holder, Grant { name, worlds, .. }) = unpack_grant(row);
    check_name("token", &name)?;
    if !(1..=MAX_TOKEN_WORLDS).contains(&worlds.len()) {
        let problem = format!("a token names 1 to {MAX_TOKEN_WORLDS} worlds; `*` is all of them");
        return Err(Refusal(problem));
    }
    for world in worlds.iter().filter(|world| *world != "*") {
        check_name("world", world.strip_suffix('*').unwrap_or(world))?;
    }

    match grantee(store.tables(), &name) {
        Some(listed) if listed == holder => Ok(()),
        Some(_) => Err(Refusal(format!(
            "there is already a token named `{name}`; revoke it, or choose another name"
        ))),
        None if store.tables().rows(TOKENS).count() >= MAX_TOKENS => Err(Refusal(format!(
            "a cluster has at most {MAX_TOKENS} tokens; revoke some"
        ))),
        None => Ok(store.insert(TOKENS, row).map(drop)?),
    }
}

pub(super) fn revoke(store: &mut Store, number: &[u8]) {
    store.delete(TOKENS, &key(&unpack::<u64>(number)));
}

fn unpack_grant(row: &[u8]) -> (Identity, Grant) {
    let (number, name, worlds, may_write) = unpack(row);
    let grant = Grant {
        name,
        worlds,
        may_write,
    };
    (Identity::administrator(number), grant)
}
