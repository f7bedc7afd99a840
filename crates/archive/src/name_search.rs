//! Finding a deleted world's name by its nonce, once no directory lists it.
//!
//! That takes a listing for each name in the bucket. So the search goes on in short steps, and what it has read serves
//! every world that is asked for.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use crate::limits::NAMES_PER_SEARCH_STEP;
use crate::{Archive, Bucket, Result};

/// One pass over a bucket's names. Its clones share it.
#[derive(Clone, Default)]
pub struct NameSearch(Arc<Mutex<Pass>>);

#[derive(Default)]
struct Pass {
    /// The names whose lives have yet to be listed. It is `None` before the first step.
    unread: Option<Vec<String>>,
    by_nonce: BTreeMap<u64, String>,
}

impl NameSearch {
    /// Goes a step further, unless the answer is known. That is `None` if the world has no archive.
    pub(crate) fn step(
        &self,
        bucket: &Arc<dyn Bucket>,
        nonce: u64,
    ) -> Result<Poll<Option<String>>> {
        let mut pass = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let Pass { unread, by_nonce } = &mut *pass;
        let unread = match unread {
            Some(unread) => unread,
            None => unread.insert(Archive::worlds(&**bucket)?),
        };
        for _ in 0..NAMES_PER_SEARCH_STEP {
            let Some(name) = unread.last().filter(|_| !by_nonce.contains_key(&nonce)) else {
                return Ok(Poll::Ready(by_nonce.get(&nonce).cloned()));
            };
            let lives = Archive::lives(bucket, name)?;
            by_nonce.extend(lives.iter().map(|it| (it.life().nonce, name.clone())));
            unread.pop();
        }
        Ok(Poll::Pending)
    }
}
