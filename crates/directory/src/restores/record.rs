//! A restore's record. It may name tens of thousands of worlds, so it comes in parts, and then takes effect all at once.

use std::collections::{BTreeMap, BTreeSet};

use reprise_store::{Direction, KeyRange, Store, Tables};
use reprise_types::input::Invocation;
use reprise_types::{
    Blob, Data, Features, Field, Identity, IndexId, Malformed, Position, Reader, Revision, TableId,
    Type, WorldId,
};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    KeptReceipts, Life, Line, NOT_COVERED, PendingName, ReplacedCluster, Span, StagedPart, expiry,
    fence_of, hear, heard_of, life, line, listed, pending_name_of, put_life, receipts, summary,
    superseded, unpack_life, update_summary,
};
use crate::limits::{
    MAX_LIVES, MAX_RECORD_PARTS, MAX_STAGED_PARTS, MAX_TESTERS, MAX_TOKENS_CLUSTERS,
    MAX_TOKENS_LIVES, MAX_TOKENS_POSITION, MAX_TOKENS_RECORD_PARTS, RECENT_RECORDS,
    RECORD_PART_BYTES,
};
use crate::rows::records;
use crate::rules::{Refusal, Ruled, check_name, delete_at, raise_floor, raise_floor_row};
use crate::schema::{BY_AGE, LINES, LIVES, PENDING_NAMES, Rule, STAGED_PARTS, WORLDS};
use crate::{Grant, Predecessor, covers, key, tokens, unpack};

records! {
    /// All that one restore changes in the directory.
    Record {
        /// The generation that it was planned against. It is refused at any other.
        after: u64,
        /// What it brings of a whole cluster, if anything.
        cut: Option<WholeCut>,
        /// The life of each tip, and its forebears.
        lives: Vec<Life>,
        /// The new tips. None of these lines may be live.
        lines: Vec<Line>,
        /// The names to reserve, each for one of those lines.
        pending: Vec<PendingName>,
        /// For the deleted lives that count to their ends.
        receipts: Vec<KeptReceipts>,
        /// Another directory's [floors](crate::floors).
        floors: Vec<Predecessor>,
        /// Positions that worlds of these names have reached. The next of each name begins beyond that.
        named_floors: Vec<(String, Position)>,
        /// The live worlds that make way.
        removals: Vec<Removal>,
    }

    /// What a cut of a whole cluster says of the lives that have no rows. The fields are as in a [`Ledger`](super::Ledger).
    WholeCut {
        /// Whether it only adds to what counts. Otherwise it takes the place of all that, and no world may be live.
        keeps: bool,
        /// Those that count.
        spans: Vec<Span>,
        /// Those that may have had rows.
        forgotten: Vec<Span>,
        /// The clusters whose place this one takes.
        replaced: Vec<ReplacedCluster>,
    }

    /// A live world that a record deletes.
    Removal {
        /// Which.
        world: WorldId,
        /// The number of the fence that has held it since its log was read.
        fence: u64,
        /// How far it has come.
        last: Position,
        /// The name, the nonce and the position of each peer that it had heard from by then, if that may be live. A
        /// token's ledger has no ids for the worlds of others.
        heard: Vec<(String, u64, Position)>,
    }
}

impl Record {
    /// The packed record and its checksum, in pieces that each fit a call.
    pub fn parts(&self) -> Vec<Vec<u8>> {
        let mut bytes = self.to_packed();
        bytes.extend(xxh3_128(&bytes).to_be_bytes());
        bytes
            .chunks(RECORD_PART_BYTES)
            .map(<[u8]>::to_vec)
            .collect()
    }

    fn from_parts(bytes: &[u8]) -> Option<Self> {
        let (packed, checksum) = bytes.split_last_chunk()?;
        (xxh3_128(packed).to_be_bytes() == *checksum).then(|| Self::from_packed(packed).ok())?
    }
}

/// Keeps one of a record's [parts](Record::parts). The first drops any that its caller has left.
pub fn stage_part(restore: u64, caller: Identity, index: u32, bytes: Vec<u8>) -> Invocation {
    Rule::StagePart.call(&StagedPart {
        caller,
        index,
        restore,
        bytes: Blob(bytes),
    })
}

/// Puts the record into effect that so many parts make up, unless this run of a restore has written one.
pub fn commit_record(restore: u64, caller: Identity, parts: u32) -> Invocation {
    Rule::CommitRecord.call(&(restore, caller, parts))
}

/// All the calls that write a record, in order.
pub fn record_calls(restore: u64, caller: Identity, record: &Record) -> Vec<Invocation> {
    let parts = record.parts();
    let commit = commit_record(restore, caller, parts.len() as u32);
    let staged = (0..).zip(parts);
    let staged = staged.map(|(index, bytes)| stage_part(restore, caller, index, bytes));
    staged.chain([commit]).collect()
}

pub(super) fn stage(store: &mut Store, part: StagedPart) -> Ruled {
    let is_token = part.caller != Identity::OWNER;
    let most = if is_token {
        MAX_TOKENS_RECORD_PARTS
    } else {
        MAX_RECORD_PARTS
    };
    if part.index >= most || part.bytes.0.len() > RECORD_PART_BYTES {
        let mib = (most as usize * RECORD_PART_BYTES) >> 20;
        return Err(Refusal(format!(
            "with this token a restore's record may take {mib} MiB; restore fewer worlds at once"
        )));
    }
    if is_written(store.tables(), part.restore) {
        return Ok(());
    }
    if part.index == 0 {
        let others = parts_of(store.tables(), part.caller).filter(|it| it.restore != part.restore);
        for index in Vec::from_iter(others.map(|it| it.index)) {
            store.delete(STAGED_PARTS, &[key(&part.caller), key(&index)].concat());
        }
    }
    // Tokens' abandoned parts must neither grow without bound nor keep a restore out.
    if store.tables().len(STAGED_PARTS) >= MAX_STAGED_PARTS {
        let is_spared = |it: &StagedPart| [Identity::OWNER, part.caller].contains(&it.caller);
        clear(store, STAGED_PARTS, |it| {
            Some(it).filter(|it| !is_spared(it)).map(part_key)
        });
    }
    store.upsert(STAGED_PARTS, &part.to_packed())?;
    Ok(())
}

pub(super) fn commit(
    store: &mut Store,
    (restore, caller, count): (u64, Identity, u32),
    revision: Revision,
) -> Ruled {
    if is_written(store.tables(), restore) {
        return Ok(());
    }
    let parts = parts_of(store.tables(), caller).take(count as usize);
    let bytes = parts.map(|it| it.bytes.0).collect::<Vec<_>>().concat();
    let record =
        Record::from_parts(&bytes).filter(|it| it.after == summary(store.tables()).generation);
    let mut record = record.ok_or_else(|| superseded("another restore has come between"))?;
    let grant = (caller != Identity::OWNER).then(|| {
        tokens::grant_to(store.tables(), caller)
            .ok_or_else(|| Refusal("this token has been revoked".into()))
    });
    let grant = grant.transpose()?;
    if let Some(grant) = &grant {
        confine(&mut record, grant, store.tables(), revision)?;
    }

    // Every other record that is being staged was planned against this generation.
    clear(store, STAGED_PARTS, |it| Some(part_key(it)));
    update_summary(store, |it| {
        it.generation += 1;
        it.recent.insert(0, restore);
        it.recent.truncate(RECENT_RECORDS);
    })?;
    apply(store, record, revision)?;
    if let Some(grant) = &grant {
        check_room(store.tables(), grant)?;
        check_rows(store.tables(), grant)?;
    }
    forget_oldest(store)
}

fn apply(store: &mut Store, record: Record, revision: Revision) -> Ruled {
    for removal in &record.removals {
        if fence_of(store.tables(), removal.world).is_none_or(|it| it.number != removal.fence) {
            return Err(superseded("a world's fence has been lifted"));
        }
        let peers = removal.heard.iter().map(|it| (&*it.0, it.1, it.2));
        hear(store, &heard_of(store.tables(), peers))?;
        delete_at(store, (removal.world, removal.last.0), revision)?;
    }
    if let Some(cut) = record.cut {
        if !cut.keeps {
            start_afresh(store)?;
        }
        take_over(store, cut)?;
    }
    check_not_live(store.tables(), &record.lives, &record.lines)?;

    for life in record.lives {
        if listed(store.tables(), &life).is_none() {
            put_life(store, life)?;
        }
    }
    for tip in &record.lines {
        if life(store.tables(), tip.life).is_none_or(|it| it.line != tip.line) {
            return Err(Refusal(
                "the record lacks the life in which a line ends".into(),
            ));
        }
        if let Some(old) = pending_name_of(store.tables(), tip.line) {
            store.delete(PENDING_NAMES, &key(&old.name));
        }
        let had_accepted_loss =
            line(store.tables(), tip.line).is_some_and(|it| it.has_accepted_loss);
        let has_accepted_loss = tip.has_accepted_loss || had_accepted_loss;
        store.upsert(
            LINES,
            &Line {
                has_accepted_loss,
                ..*tip
            }
            .to_packed(),
        )?;
    }
    let placed = record.lines.iter().filter(|it| it.place().is_some());
    let placed = BTreeSet::from_iter(placed.map(|it| it.line));
    for pending in &record.pending {
        reserve(store, pending, &placed)?;
        if Features::at(revision).pending_names_keep_quotas {
            tokens::keep_first_quota(store, &pending.name, pending.terms.0.quota_bytes)?;
        }
    }

    receipts::keep(store, record.receipts)?;
    for floor in record.floors {
        raise_floor_row(store, floor)?;
    }
    for (name, position) in &record.named_floors {
        raise_floor(store, name, position.0, revision)?;
    }
    Ok(())
}

fn start_afresh(store: &mut Store) -> Ruled {
    if store.tables().len(WORLDS) > 0 {
        return Err(superseded("the cluster has a live world"));
    }
    expiry::note_rows_dropped(store)?;
    clear(store, LIVES, |it: (Life, u64)| Some(key(&it.0.nonce)));
    clear(store, LINES, |it: Line| Some(key(&it.line)));
    clear(store, PENDING_NAMES, |it: PendingName| Some(key(&it.name)));
    let newest = crate::newest_world(store.tables());
    update_summary(store, |it| {
        (it.cut_at, it.spans, it.forgotten) = (newest, Vec::new(), Vec::new());
    })?;
    Ok(())
}

fn take_over(store: &mut Store, cut: WholeCut) -> Ruled {
    update_summary(store, |it| {
        it.spans.extend(cut.spans);
        it.forgotten.extend(cut.forgotten);
        it.replaced
            .retain(|old| cut.replaced.iter().all(|new| new.cluster != old.cluster));
        it.replaced.extend(cut.replaced);
    })?;
    Ok(())
}

fn check_not_live(tables: &Tables, lives: &[Life], lines: &[Line]) -> Ruled {
    let lines = BTreeSet::from_iter(lines.iter().map(|it| it.line));
    let brought = BTreeMap::from_iter(lives.iter().map(|it| (it.nonce, it)));
    // A record may tell of a live world, as a forebear, but may neither move its line nor give its nonce to another.
    let is_touched = |nonce| {
        let is_misused = |it: &&Life| lines.contains(&it.line) || listed(tables, it).is_none();
        brought.get(&nonce).is_some_and(is_misused)
            || lines.contains(&life(tables, nonce).map_or(nonce, |it| it.line))
    };
    match crate::worlds(tables).find(|it| is_touched(it.nonce)) {
        Some(world) => Err(superseded(format_args!("`{}` is live", world.name))),
        None => Ok(()),
    }
}

fn reserve(store: &mut Store, pending: &PendingName, placed: &BTreeSet<u64>) -> Ruled {
    let (tables, name) = (store.tables(), &pending.name);
    check_name("world", name)?;
    if crate::find(tables, name).is_some() || super::is_pending(tables, name) {
        return Err(superseded(format_args!("the name `{name}` is taken")));
    }
    let place = line(tables, pending.line).and_then(|it| it.place());
    if place.is_some_and(|it| expiry::has_expired(tables, it.life)) {
        return Err(Refusal(format!(
            "the archive of the match that `{name}` would come from has expired"
        )));
    }
    let testers = pending.terms.0.testers.as_ref().map_or(0, Vec::len);
    if !placed.contains(&pending.line) || place.is_none() || testers > MAX_TESTERS {
        return Err(Refusal(format!(
            "the record gives `{name}` no position, or too many testers"
        )));
    }
    store.insert(PENDING_NAMES, &pending.to_packed())?;
    Ok(())
}

/// Holds a token's record to the worlds that the token is for. Of what only the owner may give a world, it keeps just
/// what the name has already, or what makes it a match of one of the token's templates.
fn confine(record: &mut Record, grant: &Grant, tables: &Tables, revision: Revision) -> Ruled {
    let is_covered = |name: &str| covers(&grant.worlds, name);
    let has_floors = !record.floors.is_empty() || !record.named_floors.is_empty();
    if !covers(&grant.worlds, "") && (record.cut.is_some() || has_floors) {
        return Err(Refusal(NOT_COVERED.into()));
    }
    let mut positions = (record.floors.iter().map(|it| it.position))
        .chain(record.named_floors.iter().map(|it| it.1.0))
        .chain(record.removals.iter().map(|it| it.last.0));
    if positions.any(|it| it > MAX_TOKENS_POSITION) {
        let problem = "a position is too high for this token; use the cluster's admin token";
        return Err(Refusal(problem.into()));
    }
    // A row that is there already needs no second telling, and may have had its name hidden.
    let is_whole = record.cut.as_ref().is_some_and(|it| !it.keeps);
    record
        .lives
        .retain(|it| is_whole || life(tables, it.nonce).is_none());
    let brought = BTreeSet::from_iter(record.lives.iter().map(|it| it.nonce));

    let old_tips = record
        .lines
        .iter()
        .map(|it| it.line)
        .chain(record.lives.iter().map(|it| it.line));
    let old_tips = BTreeSet::from_iter(old_tips);
    let tips = old_tips
        .iter()
        .filter_map(|&it| line(tables, it))
        .map(|it| it.life);
    let others =
        (record.lines.iter().map(|it| it.life)).chain(record.receipts.iter().map(|it| it.life));
    let recorded = tips.chain(others.filter(|it| !brought.contains(it)));
    let mut names = (recorded.map(|it| life(tables, it).unwrap_or_default().name))
        .chain(
            old_tips
                .iter()
                .filter_map(|&it| Some(pending_name_of(tables, it)?.name)),
        )
        .chain(
            record
                .removals
                .iter()
                .filter_map(|it| Some(crate::world(tables, it.world)?.name)),
        )
        .chain(record.lives.iter().map(|it| it.name.clone()))
        .chain(record.pending.iter().map(|it| it.name.clone()));
    if !grant.may_write || names.any(|it| !is_covered(&it)) {
        return Err(Refusal(NOT_COVERED.into()));
    }
    drop(names);
    if !covers(&grant.worlds, "") && !is_descended(&record.lives, grant, tables) {
        return Err(Refusal(NOT_COVERED.into()));
    }
    let keeps_terms = Features::at(revision).tokens_restores_keep_terms;
    for PendingName { name, terms, .. } in &mut record.pending {
        let live = crate::find(tables, name).map(|it| crate::settings(tables, it.id));
        let given = (live.or_else(|| Some(super::pending(tables, name)?.terms.0)))
            .filter(|_| keeps_terms)
            .unwrap_or_default();
        let terms = &mut terms.0;
        terms.quota_bytes = None;
        terms.template = terms.template.take().and(given.template);
        terms.match_of = terms.match_of.take().and_then(|it| {
            let is_allowed = keeps_terms && grant.may_make_match(name, &it);
            given.match_of.or(is_allowed.then_some(it))
        });
    }
    Ok(())
}

/// Whether each of these new rows is the first life of its line, or descends within that line from one of them or from
/// a life that the token covers. So a token can make no cycle, and cannot come by another's line or state.
fn is_descended(lives: &[Life], grant: &Grant, tables: &Tables) -> bool {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    for it in lives {
        let parent = it.parent.map(|parent| (parent.life, it.line));
        children.entry(parent).or_default().push(it);
    }
    let live = crate::worlds(tables).filter(|it| covers(&grant.worlds, &it.name));
    let live = BTreeSet::from_iter(live.map(|it| it.nonce));
    let is_known = |&(nonce, line): &(u64, u64)| match life(tables, nonce) {
        Some(row) => row.line == line && covers(&grant.worlds, &row.name),
        None => nonce == line && live.contains(&nonce),
    };
    let first = children.remove(&None).unwrap_or_default().into_iter();
    let mut reached = Vec::from_iter(first.filter(|it| it.line == it.nonce));
    reached.extend(
        (children.extract_if(.., |it, _| it.as_ref().is_some_and(is_known))).flat_map(|it| it.1),
    );
    let mut nonces = BTreeSet::new();
    while let Some(it) = reached.pop() {
        nonces.insert(it.nonce);
        reached.extend(
            children
                .remove(&Some((it.nonce, it.line)))
                .unwrap_or_default(),
        );
    }
    nonces.len() == lives.len()
}

/// One tenant's rows must not push out those of others, nor add to the forgotten spans without end.
fn check_rows(tables: &Tables, grant: &Grant) -> Ruled {
    if covers(&grant.worlds, "") {
        return Ok(());
    }
    let (mut count, mut clusters) = (0, BTreeSet::new());
    for it in tables.rows(LIVES).map(unpack_life) {
        if covers(&grant.worlds, &it.name) {
            count += 1;
            clusters.insert(it.cluster);
        }
    }
    let problem = "this token's worlds have been restored too often, or from too many clusters; use the cluster's admin token";
    (count <= MAX_TOKENS_LIVES && clusters.len() <= MAX_TOKENS_CLUSTERS)
        .then_some(())
        .ok_or_else(|| Refusal(problem.into()))
}

/// Pending names count against a token's limit on worlds.
fn check_room(tables: &Tables, grant: &Grant) -> Ruled {
    let pending = super::pending_names(tables).map(|it| it.name);
    let names = crate::worlds(tables).map(|it| it.name).chain(pending);
    match names.filter(|it| covers(&grant.worlds, it)).count() <= grant.max_worlds as usize {
        true => Ok(()),
        false => Err(tokens::too_many_worlds(grant)),
    }
}

/// Drops the rows that records wrote longest ago, but for the tips of the lines that are live or pending.
fn forget_oldest(store: &mut Store) -> Ruled {
    let tables = store.tables();
    let is_tip = |it: &Life| line(tables, it.line).is_some_and(|tip| tip.life == it.nonce);
    let is_needed = |it: &Life| {
        listed(tables, it).is_some() || is_tip(it) && pending_name_of(tables, it.line).is_some()
    };
    let oldest = tables.scan(LIVES, BY_AGE, &KeyRange::prefix(&[]), Direction::Forward);
    let excess = tables.len(LIVES).saturating_sub(MAX_LIVES) as usize;
    let dropped = oldest
        .map(unpack_life)
        .filter(|it| !is_needed(it))
        .take(excess);
    let mut dropped = Vec::from_iter(dropped);
    // A life is no use without its line's tip.
    let lines = BTreeSet::from_iter(dropped.iter().filter(|it| is_tip(it)).map(|it| it.line));
    if !lines.is_empty() {
        let lives = tables.rows(LIVES).map(unpack_life);
        dropped.extend(lives.filter(|it| lines.contains(&it.line)));
    }

    let mut forgotten = summary(tables).forgotten;
    if !dropped.is_empty() {
        expiry::note_rows_dropped(store)?;
    }
    for line in lines {
        store.delete(LINES, &key(&line));
    }
    for life in dropped {
        store.delete(LIVES, &key(&life.nonce));
        match forgotten.iter_mut().find(|it| it.cluster == life.cluster) {
            Some(span) => {
                (span.first, span.last) = (span.first.min(life.id), span.last.max(life.id))
            }
            None => forgotten.push(Span {
                cluster: life.cluster,
                first: life.id,
                last: life.id,
            }),
        }
    }
    Ok(update_summary(store, |it| it.forgotten = forgotten)?)
}

fn is_written(tables: &Tables, restore: u64) -> bool {
    summary(tables).recent.contains(&restore)
}

fn parts_of(tables: &Tables, caller: Identity) -> impl Iterator<Item = StagedPart> {
    let range = KeyRange::prefix(&key(&caller));
    (tables.scan(STAGED_PARTS, IndexId::PRIMARY, &range, Direction::Forward)).map(unpack)
}

fn part_key(part: StagedPart) -> Vec<u8> {
    [key(&part.caller), key(&part.index)].concat()
}

/// Deletes each row for which `key_of` gives a key.
fn clear<Row: Data>(store: &mut Store, table: TableId, key_of: impl Fn(Row) -> Option<Vec<u8>>) {
    for key in Vec::from_iter(store.tables().rows(table).map(unpack).filter_map(key_of)) {
        store.delete(table, &key);
    }
}
