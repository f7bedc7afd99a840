//! Templates, and the matches that are made from them.
//!
//! A match is an ordinary world that begins with another's module and rows, and is deleted once it has been empty for a
//! while. Only the cluster's owner can make a world a template, and so decides who may make matches, and how many.

use reprise_store::{Direction, KeyRange, Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::settings::MatchTerms;
use reprise_types::{Data, DiskId, Error, ErrorCode, Features, Identity, Revision, WorldId};

use super::limits::OVERDUE_MATCH_FACTOR;
use super::rules::{Refusal, check_name, create_for};
use super::schema::{BY_TEMPLATE, MATCHES, OVERDUE_MATCHES, Rule, TEMPLATES};
use super::{Match, Template, closed, get, key, tokens, unpack};

/// The terms on which matches are made from a world, if it is a template.
pub fn template(tables: &Tables, world: WorldId) -> Option<Template> {
    get(tables, TEMPLATES, world.0)
}

/// Where a world came from and when it expires, if it is a match.
pub fn match_of(tables: &Tables, world: WorldId) -> Option<Match> {
    get(tables, MATCHES, world.0)
}

/// The quota with which a match begins, if it is not the nodes' own. The owner's for its name comes first, and
/// otherwise it is the lesser of its template's and that of the token that made it.
pub fn match_quota(tables: &Tables, world: WorldId, templates: Option<u64>) -> Option<u64> {
    let named = super::world(tables, world).and_then(|it| tokens::quota(tables, &it.name));
    let grant = match_of(tables, world).and_then(|it| tokens::grant_to(tables, it.creator));
    let granted = grant.and_then(|it| it.quota_bytes);
    named.or(templates.into_iter().chain(granted).min())
}

/// The name of the world that is a template's match with this key.
pub fn match_name(template: &str, key: &str) -> String {
    format!("{template}--{key}")
}

/// Makes a world a template on these terms, or with `None` an ordinary world again. Its matches stay as they are.
pub fn set_template(world: WorldId, terms: Option<Template>) -> Invocation {
    Rule::SetTemplate.call(&(world, terms))
}

/// Adds and places a match, unless the template has one with that key. Either way its value is the match's id.
pub fn create_match(
    template: WorldId,
    key: &str,
    creator: Identity,
    nonce: u64,
    lost: &[DiskId],
) -> Invocation {
    let lost = Vec::from_iter(lost.iter().map(|disk| disk.0));
    Rule::CreateMatch.call(&((template, key.to_owned(), creator), nonce, lost))
}

/// Makes a world that has taken a match's place, by a restore or a rewind, that match.
pub fn adopt_match(row: &Match) -> Invocation {
    Rule::AdoptMatch.call(row)
}

/// Whether a world is a match that begins with its template's module and rows. One that is restored has its own.
pub fn awaits_template(tables: &Tables, world: WorldId) -> bool {
    match_of(tables, world).is_some() && super::source_of(tables, world).is_none()
}

impl Match {
    /// The row that makes a world a match on these terms.
    pub fn on_terms(tables: &Tables, world: WorldId, terms: &MatchTerms) -> Self {
        let template = (terms.template.as_ref()).and_then(|name| super::find(tables, name));
        Self {
            world,
            // A match outlives its template, and must still expire. No listed world has the directory's id.
            template: template.map_or(WorldId::DIRECTORY, |it| it.id),
            creator: terms.creator,
            expire_after_s: terms.expire_after_s,
        }
    }
}

/// Whether a match has been empty for its whole time, and only waits to be deleted, as when its archive is down.
pub fn is_overdue(tables: &Tables, world: WorldId) -> bool {
    tables.get(OVERDUE_MATCHES, &key(&world.0)).is_some()
}

/// Notes that it has come to be so, or has been entered again.
pub fn set_overdue(world: WorldId, is_overdue: bool) -> Invocation {
    Rule::SetOverdue.call(&(world, is_overdue))
}

/// Fails if the world is an overdue match whose place another has taken. Any use would make it count again.
pub fn check_entry(tables: &Tables, world: WorldId) -> Result<(), Error> {
    if is_overdue(tables, world)
        && let Some(row) = match_of(tables, world)
        && let Some(terms) = template(tables, row.template)
    {
        return check_room(tables, &terms, row.creator, usize::MAX);
    }
    Ok(())
}

/// The match that a caller is asking for, if it exists. It fails if it does not, and they may not make it now.
pub fn check_match(
    tables: &Tables,
    source: WorldId,
    key: &str,
    creator: Identity,
) -> Result<Option<WorldId>, Error> {
    let forbid = |problem| Err(ErrorCode::Forbidden.because(problem));
    let (Some(row), Some(terms)) = (super::world(tables, source), template(tables, source)) else {
        return forbid("that world is not a template; see `reprise world template`");
    };
    if !creator.is_owner() && terms.per_player == 0 {
        return forbid(
            "only administrators may make its matches; see `reprise world template --per-player`",
        );
    } else if creator.is_guest() && !terms.admits_guests {
        return forbid(
            "guests may not make its matches; sign in, or see `reprise world template --guests`",
        );
    }

    let name = match_name(&row.name, key);
    let checked = check_name("match", key).and_then(|()| check_name("match", &name));
    checked.map_err(|Refusal(problem)| ErrorCode::Malformed.because(problem))?;
    if super::is_pending(tables, &name) {
        return Err(ErrorCode::Unavailable.because("that match is about to be restored"));
    }
    let Some(namesake) = super::find(tables, &name) else {
        // It could not be filled, and would be in the way of a record that replaces every world.
        if super::fence_of(tables, source).is_some() {
            return Err(ErrorCode::Unavailable.because("its template is being restored"));
        }
        return check_room(tables, &terms, creator, OVERDUE_MATCH_FACTOR).map(|()| None);
    };
    match match_of(tables, namesake.id).is_some_and(|it| it.template == source) {
        true => check_entry(tables, namesake.id).map(|()| Some(namesake.id)),
        false => forbid("another world has the name that this match would; choose another key"),
    }
}

pub(super) fn set(
    store: &mut Store,
    (world, terms): (WorldId, Option<Template>),
) -> Result<(), Refusal> {
    store.delete(TEMPLATES, &key(&world.0));
    if let Some(terms) = terms {
        super::world(store.tables(), world)
            .ok_or_else(|| Refusal("that world has been deleted".into()))?;
        store.insert(TEMPLATES, &Template { world, ..terms }.to_packed())?;
    }
    Ok(())
}

/// The template, the key and the creator of a match; its nonce; and the lost disks.
type Creation = ((WorldId, String, Identity), u64, Vec<u64>);

pub(super) fn create(
    store: &mut Store,
    ((source, key, creator), nonce, lost): Creation,
    revision: Revision,
) -> Result<WorldId, Refusal> {
    let tables = store.tables();
    if let Some(world) =
        check_match(tables, source, &key, creator).map_err(|it| Refusal(it.message))?
    {
        return Ok(world);
    }
    let (row, terms) = super::world(tables, source)
        .zip(template(tables, source))
        .expect("it was just checked");
    let name = match_name(&row.name, &key);
    let testers = closed::testers(tables, source);
    let token = creator.administrator_number();
    let token = token.filter(|_| Features::at(revision).matches_count_as_worlds);
    let world = create_for(store, ((name, nonce, token), 0, lost), false, revision)?;
    closed::set(store, (world, testers))?;
    let row = Match {
        world,
        template: source,
        creator,
        expire_after_s: terms.expire_after_s,
    };
    store.insert(MATCHES, &row.to_packed())?;
    if Features::at(revision).archives_of_matches_expire {
        super::restores::note_match_made(store, world)?;
    }
    Ok(world)
}

pub(super) fn adopt(store: &mut Store, row: &Match) -> Result<(), Refusal> {
    super::world(store.tables(), row.world)
        .ok_or_else(|| Refusal("that world has been deleted".into()))?;
    store.upsert(MATCHES, &row.to_packed())?;
    Ok(())
}

pub(super) fn mark_overdue(
    store: &mut Store,
    (world, is_overdue): (WorldId, bool),
) -> Result<(), Refusal> {
    store.delete(OVERDUE_MATCHES, &key(&world.0));
    if is_overdue && match_of(store.tables(), world).is_some() {
        store.insert(OVERDUE_MATCHES, &world.to_packed())?;
    }
    Ok(())
}

/// Whether one more match may be in play. With those that are overdue, there must be under `factor` times each limit.
fn check_room(
    tables: &Tables,
    terms: &Template,
    creator: Identity,
    factor: usize,
) -> Result<(), Error> {
    let is_full = |prefix: &[u8], limit: u32| {
        let (range, limit) = (KeyRange::prefix(prefix), limit as usize);
        // Every node runs this for every match, so it counts only if the limit could have been reached.
        if tables.len(MATCHES) < limit as u64 {
            return false;
        }
        let rows = || tables.scan(MATCHES, BY_TEMPLATE, &range, Direction::Forward);
        let (listed, live) = (
            rows().count(),
            rows().filter(|it| !is_overdue(tables, unpack::<Match>(it).world)),
        );
        listed >= limit && (listed / factor >= limit || live.count() >= limit)
    };
    let (all, own) = (
        key(&terms.world.0),
        [key(&terms.world.0), key(&creator)].concat(),
    );
    let (whose, limit) = if is_full(&all, terms.max_matches) {
        ("this template's", terms.max_matches)
    } else if !creator.is_owner() && is_full(&own, terms.per_player) {
        ("a player's", terms.per_player)
    } else {
        return Ok(());
    };
    Err(ErrorCode::Throttled.because(format!(
        "{whose} limit on matches is {limit}; try again when one has expired"
    )))
}

pub(super) fn forget(store: &mut Store, world: WorldId) {
    store.delete(TEMPLATES, &key(&world.0));
    store.delete(MATCHES, &key(&world.0));
    store.delete(OVERDUE_MATCHES, &key(&world.0));
}
