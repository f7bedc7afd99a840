//! Which of a name's lives in the archive is meant. It is never a guess: what cannot be read, or cannot be
//! told apart, is an error.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use reprise_archive::{Archive, Bucket, Timeline};
use reprise_past::{last_time, may_be_unopened};

use super::{Namesakes, past_of};

const ADVICE: &str = "`reprise backups` lists them, and --life chooses one";

pub(crate) fn choose(
    bucket: &Arc<dyn Bucket>,
    name: &str,
    namesakes: Namesakes,
) -> Result<Archive> {
    let mut lives = Archive::lives(bucket, name)?;
    if lives.len() > 1 {
        return choose_among(&lives, name, namesakes)
            .with_context(|| format!("`{name}` has had {} lives; {ADVICE}", lives.len()));
    }
    lives.pop().with_context(|| {
        let known = Archive::worlds(&**bucket).unwrap_or_default().join(", ");
        format!("the archive has no world `{name}`; it has: [{known}]")
    })
}

/// The last life of the world that has this nonce, which is empty if it has yet to be archived.
pub(crate) fn latest_of(bucket: &Arc<dyn Bucket>, name: &str, nonce: u64) -> Result<Archive> {
    let mut lives = Archive::lives(bucket, name)?.into_iter();
    let latest = lives.rfind(|it| it.life().nonce == nonce);
    Ok(latest.unwrap_or_else(|| Archive::new(bucket.clone(), name, Timeline::first(nonce))))
}

/// Takes the lives in order, so that one world's are together.
fn choose_among(lives: &[Archive], name: &str, namesakes: Namesakes) -> Result<Archive> {
    let mut worlds = Vec::new();
    for lives in lives.chunk_by(|one, other| one.life().nonce == other.life().nonce) {
        let times = lives.iter().map(last_time).collect::<Result<Vec<_>>>()?;
        let end = times.iter().max().copied().flatten();
        if end.is_some() && has_any_opened(lives)? {
            worlds.push((end, lives, times.last() == Some(&end)));
        }
    }
    worlds.sort_by_key(|(end, ..)| *end);

    let (_, lives, is_in_order) = *worlds.last().context("none of them was ever opened")?;
    if worlds.len() > 1 {
        let problem = format!("{} worlds have been named `{name}`", worlds.len());
        ensure!(namesakes == Namesakes::TakeLatest, problem);
        eprintln!("note: {problem}, and this is the latest; {ADVICE}");
    }
    let present = &lives[lives.len() - 1];
    let life = present.life();
    ensure!(
        is_in_order,
        "{life} should be the last, but an earlier one goes further"
    );
    if lives.len() > 1 {
        eprintln!("note: `{name}` has lost some of its past, and went on in life {life}; {ADVICE}");
    }
    Ok(present.clone())
}

/// A world that has lost every copy goes on empty, and an earlier namesake must not then be taken for it.
fn has_any_opened(lives: &[Archive]) -> Result<bool> {
    for life in lives.iter().rev() {
        if !is_unopened(life)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether it has had no module, as when its restore has not been finished.
pub(crate) fn is_unopened(archive: &Archive) -> Result<bool> {
    Ok(may_be_unopened(archive)? && !past_of(Box::new(archive.clone()))?.has_opened()?)
}
