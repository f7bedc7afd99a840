//! Reading a node's data folder without changing it: to verify it, or to look into its past.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use reprise_archive::Spool;
use reprise_directory as directory;
use reprise_node::{Verified, Verifier};
use reprise_past::{KeptLog, Recording};
use reprise_sandbox::{Compilation, Runtime};
use reprise_types::{Position, WorldId, WorldNonce, whereabouts};
use reprise_wal::{Log, Recovered, RecoveryReason, WorldLog};
use serde::Serialize;
use std::io;

use crate::limits::RUNNING_LOG_READS;
use crate::runtime::supervisor::panic_message;
use crate::storage::disk::{DataFolder, PinnedFiles, holder, read_aborts};

/// What a data folder holds, and what is wrong with it.
#[derive(Debug, Serialize)]
pub struct Verification {
    /// Damage to the log that all the worlds share.
    pub damage: Option<String>,
    /// The directory comes first.
    pub worlds: Vec<WorldVerification>,
}

/// What came of replaying one world.
#[derive(Debug, Serialize)]
pub struct WorldVerification {
    /// Its name, or its number if the directory cannot tell.
    pub world: String,
    /// Where the replay began.
    pub from: Position,
    /// The last position at which a majority of the copies had logged the replay's hashes.
    pub agreed: Option<Position>,
    /// Where the replay ended.
    pub position: Option<Position>,
    /// The state hash there.
    pub hash: Option<String>,
    /// Everything that is damaged, or that differs.
    pub problems: Vec<String>,
}

/// Verifies the named world, or all of them. The directory is always among them.
pub fn verify(data: &Path, only: Option<&str>) -> Result<Verification> {
    let (verifier, recovered, listing) = inspect(data, DataFolder::read_only)?;
    let rows = (listing.world.iter()).flat_map(|world| directory::worlds(world.tables()));
    let names: BTreeMap<_, _> = rows.map(|row| (row.id, row.name)).collect();

    // What waits for the archive is in no log or snapshot any more, and outlasts its copy.
    let mut unsent = BTreeMap::<_, Vec<_>>::new();
    for (id, fault) in Spool::verify(&verifier.folder)? {
        unsent.entry(id).or_default().push(fault.to_string());
    }
    let mut ids = BTreeSet::from_iter(recovered.worlds.keys().chain(unsent.keys()).copied());
    ids.remove(&WorldId::DIRECTORY);
    let mut with_unsent = |id, mut verified: Verified| {
        verified
            .problems
            .extend(unsent.remove(&id).unwrap_or_default());
        verified
    };

    let mut worlds = vec![summarise(
        "(directory)".to_owned(),
        with_unsent(WorldId::DIRECTORY, listing),
    )];
    for id in ids {
        let name = names.get(&id).cloned().unwrap_or_else(|| id.to_string());
        if only.is_none_or(|only| only == name) {
            let verified = recovered
                .worlds
                .get(&id)
                .map(|log| replay(&verifier, id, log));
            worlds.push(summarise(
                name,
                with_unsent(id, verified.unwrap_or_default()),
            ));
        }
    }
    if let Some(only) = only {
        anyhow::ensure!(worlds.len() > 1, "this folder has no world `{only}`");
    }
    let damage = recovered.damage.map(|damage| damage.to_string());
    Ok(Verification { damage, worlds })
}

/// Reads what a data folder has of one world, whether or not a node is using it. Whatever is read of
/// a log is a true beginning of it, and the snapshots stay readable whatever the node removes.
/// With a nonce, no other world of the name will do.
pub fn read_kept_log(data: &Path, name: &str, nonce: Option<WorldNonce>) -> Result<KeptLog> {
    let (mut recovered, listing) = read_to_its_end(data)?;
    let tables = listing.world.as_ref().map(|it| it.tables());
    let row = tables.and_then(|it| directory::find(it, name));
    if let Some((row, nonce)) = row.as_ref().zip(nonce) {
        let kept = WorldNonce(row.nonce);
        anyhow::ensure!(
            kept == nonce,
            "this folder holds another world of that name: its nonce is {kept}, and not {nonce}"
        );
    }
    // A copy that has been set aside has no name. One that has is not what another's number means.
    let is_nameless = |&id: &WorldId| tables.is_none_or(|it| directory::world(it, id).is_none());
    let numbered = match listing.problems.first().filter(|_| row.is_none()) {
        None => name.parse().ok().map(WorldId).filter(is_nameless),
        Some(problem) => {
            let number = name.strip_prefix("by-id-").with_context(|| {
                format!(
                    "this folder's directory cannot tell which world `{name}` is ({problem}); \
                 `--world by-id-7` takes the one whose id is 7"
                )
            })?;
            number.parse().ok().map(WorldId)
        }
    };
    let id = (row.map(|row| row.id)).or(numbered);
    let found = id.and_then(|id| recovered.worlds.remove_entry(&id));
    let found = found.filter(|(_, log)| log.is_held);
    let (world, log) = found.with_context(|| format!("this folder has no world `{name}`"))?;
    let kept = KeptLog {
        folder: Arc::new(PinnedFiles::snapshots(data, world)?),
        world,
        log,
    };
    if let Some(damage) = &recovered.damage {
        anyhow::ensure!(!kept.origins()?.is_empty(), "{damage}");
    }
    Ok(kept)
}

/// What a data folder's directory says of one world.
pub struct KeptWorld {
    /// Its row.
    pub row: directory::WorldRow,
    /// Its cluster, if the folder says.
    pub cluster: Option<reprise_types::FoundingId>,
    /// Its access, quota and terms.
    pub settings: reprise_types::settings::WorldSettings,
}

/// It is `None` if that directory cannot be read, or does not list the name.
pub fn read_kept_world(data: &Path, name: &str) -> Result<Option<KeptWorld>> {
    let (recovered, listing) = read_to_its_end(data)?;
    let tables = listing.world.as_ref().map(|it| it.tables());
    Ok(tables.and_then(|tables| {
        let row = directory::find(tables, name)?;
        let settings = directory::settings(tables, row.id);
        Some(KeptWorld {
            row,
            cluster: recovered.founding,
            settings,
        })
    }))
}

/// A node runs on with holes in its log, which hide no later state. But a log that has lost its end would give
/// an old state for the latest. One that is being written may only seem to have, so it is read again.
fn read_to_its_end(data: &Path) -> Result<(Recovered, Verified)> {
    let mut reads = 0;
    loop {
        let (_, recovered, listing) = inspect(data, DataFolder::unlocked)?;
        reads += 1;
        if let Some(damage) = &recovered.damage {
            anyhow::ensure!(holder(data)?.is_some(), "{damage}");
            if matches!(
                recovered.recovery_reason,
                Some(RecoveryReason::Damaged { .. })
            ) || !damage.harmed.is_empty()
            {
                anyhow::ensure!(reads < RUNNING_LOG_READS, "{damage}");
                continue;
            }
        }
        return Ok((recovered, listing));
    }
}

/// Reads the log, and replays the directory, which it takes out of that.
fn inspect(
    data: &Path,
    open: fn(&Path) -> io::Result<DataFolder>,
) -> Result<(Verifier, Recovered, Verified)> {
    let context = || format!("cannot read the data folder {}", data.display());
    let folder = Arc::new(open(data).with_context(context)?);
    let segments = PinnedFiles::log(data).with_context(context)?;
    let (owner, mut recovered) = Log::inspect(&segments)?
        .with_context(|| format!("there is no log in {}", data.display()))?;
    let mut verifier = Verifier {
        folder: Arc::new(PinnedFiles::snapshots(data, WorldId::DIRECTORY).with_context(context)?),
        node: owner.node,
        aborts: read_aborts(data).with_context(context)?,
        runtime: Runtime::new(Compilation::Parallel)?,
    };
    let log = recovered.worlds.remove(&WorldId::DIRECTORY);
    let listing = replay(&verifier, WorldId::DIRECTORY, &log.unwrap_or_default());
    verifier.folder = folder;
    Ok((verifier, recovered, listing))
}

fn replay(verifier: &Verifier, id: WorldId, log: &WorldLog) -> Verified {
    catch_unwind(AssertUnwindSafe(|| verifier.verify(id, log))).unwrap_or_else(|panic| {
        let culprit = whereabouts::leave().map(|(_, place)| place.to_string());
        let culprit = culprit.as_deref().unwrap_or("the replay");
        let message = panic_message(&*panic);
        Verified {
            problems: vec![format!("{culprit} trips a fault in the server: {message}")],
            ..Verified::default()
        }
    })
}

fn summarise(name: String, mut verified: Verified) -> WorldVerification {
    verified.problems.extend(verified.unreached.map(|position| {
        format!(
            "the log ends before the snapshot at position {position}. It has lost its end, unless the node was \
             stopped just as it took that snapshot; if so, start it and verify again later"
        )
    }));
    let world = verified.world.as_ref();
    WorldVerification {
        world: name,
        from: verified.from,
        agreed: verified.agreed,
        position: world.map(|it| it.position()),
        hash: world.map(|it| it.hashes().state.to_string()),
        problems: verified.problems,
    }
}
