//! Turning one index's sweep into shards.
//!
//! The sweep is taken one old shard's range at a time. A range either becomes a patch on that
//! shard, or goes whole into new bases, which are cut by size alone.

use std::collections::VecDeque;
use std::mem::take;

use reprise_store::{Generation, Span, Sweep};
use reprise_types::probe;

use super::block::{Blob, stored_bytes};
use super::limits::SKIP_COST_BYTES;
use super::manifest::Shard;
use super::packer::{Packer, Stream};
use super::policy::OldShard;
use super::{Result, layer};

pub(super) struct IndexWriter {
    sweep: Sweep,
    /// The generation that the old shards are of.
    since: Option<Generation>,
    /// Those still to do. The first one's range starts where the sweep is and ends at the next.
    pub(super) old: VecDeque<OldShard>,
    draft: Draft,
    pub(super) shards: Vec<Shard>,
    pub(super) patch_bytes: u64,
}

/// A layer that is being written.
#[derive(Default)]
struct Draft {
    blob: Blob,
    /// What is not yet in `blob`.
    pending: Vec<u8>,
    /// The size of what is.
    flushed_bytes: usize,
    entries: u64,
    /// Empty until there is a key.
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    /// If the draft ends in a run of unchanged entries, its first key. The run may yet grow.
    run_start: Vec<u8>,
    has_runs: bool,
}

impl IndexWriter {
    pub(super) fn new(sweep: Sweep, since: Option<Generation>, old: &[Shard]) -> Self {
        let old = old.iter().map(|shard| OldShard {
            shard: shard.clone(),
            is_rewritten: false,
        });
        Self {
            sweep,
            since,
            old: old.collect(),
            draft: Draft::default(),
            shards: Vec::new(),
            patch_bytes: 0,
        }
    }

    /// Does a little, and says how much, as bytes. Gives `None` when all is written.
    pub(super) fn advance(&mut self, packer: &mut Packer) -> Result<Option<usize>> {
        let is_patch = self.is_patching();
        let since = self.since.filter(|_| is_patch);
        let until = self.old.get(1).map(|next| &next.shard.first_key[..]);
        let bytes_before = self.draft.bytes();
        let has_more = self
            .sweep
            .advance(since, until, |span| self.draft.add(span));
        let (bytes, shard_bytes) = (self.draft.bytes(), packer.options.shard_bytes);

        if has_more && is_patch && bytes >= shard_bytes / 2 {
            // So much is new that the rest of the range had better start new shards.
            probe::reached("snapshot: a patch overflowed");
            self.finish_patch(packer)?;
            self.old[0].is_rewritten = true;
        } else if has_more && bytes >= shard_bytes {
            self.finish_base(packer)?;
        } else if has_more {
            self.draft.flush_whole_blocks(packer, is_patch)?;
        } else if !self.finish_range(packer)? {
            return Ok(None);
        }
        Ok(Some(SKIP_COST_BYTES.max(bytes - bytes_before)))
    }

    fn is_patching(&self) -> bool {
        self.old.front().is_some_and(|old| !old.is_rewritten)
    }

    /// Says whether there is another range.
    fn finish_range(&mut self, packer: &mut Packer) -> Result<bool> {
        if self.is_patching() {
            self.finish_patch(packer)?;
        }
        self.old.pop_front();
        if self.old.is_empty() || self.is_patching() {
            self.finish_base(packer)?;
        }
        Ok(!self.old.is_empty())
    }

    fn finish_patch(&mut self, packer: &mut Packer) -> Result<()> {
        if !self.draft.has_runs {
            // It keeps nothing of the old shard.
            return self.finish_base(packer);
        }

        let (mut draft, mut shard) = (take(&mut self.draft), take(&mut self.old[0].shard));
        let has_same_ends = draft.first_key == shard.first_key && draft.last_key == shard.last_key;
        if draft.bytes() > 0 || !has_same_ends {
            draft.flush(packer, Stream::Patches)?;
            self.patch_bytes += stored_bytes(&draft.blob);
            (shard.first_key, shard.last_key) = (draft.first_key, draft.last_key);
            shard.layers.push(draft.blob);
        }
        self.shards.push(shard);
        Ok(())
    }

    fn finish_base(&mut self, packer: &mut Packer) -> Result<()> {
        let mut draft = take(&mut self.draft);
        if draft.first_key.is_empty() {
            return Ok(());
        }

        draft.flush(packer, Stream::Bases)?;
        self.shards.push(Shard {
            first_key: draft.first_key,
            last_key: draft.last_key,
            base_entries: draft.entries,
            layers: vec![draft.blob],
        });
        Ok(())
    }
}

impl Draft {
    fn bytes(&self) -> usize {
        self.flushed_bytes + self.pending.len()
    }

    fn add(&mut self, span: Span<'_>) {
        let (first, last) = match span {
            Span::Written { key, entry } => {
                self.end_run();
                layer::write_entry(&mut self.pending, entry);
                self.entries += 1;
                (key, key)
            }
            Span::Unchanged { first, last } => {
                if self.run_start.is_empty() {
                    self.run_start.extend(first);
                }
                self.has_runs = true;
                (first, last)
            }
        };
        if self.first_key.is_empty() {
            self.first_key.extend(first);
        }
        last.clone_into(&mut self.last_key);
    }

    fn end_run(&mut self) {
        if !self.run_start.is_empty() {
            layer::write_run(&mut self.pending, &self.run_start, &self.last_key);
            self.run_start.clear();
        }
    }

    fn flush_whole_blocks(&mut self, packer: &mut Packer, is_patch: bool) -> Result<()> {
        let stream = if is_patch {
            Stream::Patches
        } else {
            Stream::Bases
        };
        let whole = self.pending.len() - self.pending.len() % packer.block_bytes();
        packer.extend(stream, &mut self.blob, &self.pending[..whole])?;
        self.pending.drain(..whole);
        self.flushed_bytes += whole;
        Ok(())
    }

    fn flush(&mut self, packer: &mut Packer, stream: Stream) -> Result<()> {
        self.end_run();
        packer.extend(stream, &mut self.blob, &self.pending)?;
        packer.offer_cut(stream)
    }
}
