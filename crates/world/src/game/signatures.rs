//! What each of the live module's reducers takes and returns, in the forms that calls are checked
//! against and that receipts keep.

use reprise_types::{Bytes, Reducer, ReducerId, Schema, Signature, Type, wire};

use super::{Game, Rules};
use crate::limits::MAX_KEPT_TYPE_BYTES;

/// One reducer's.
pub(super) struct Signed {
    signature: Signature,
    /// The type of its result, encoded, if that is short enough to keep.
    returns: Option<Bytes>,
}

impl Signed {
    pub(super) fn all_of(schema: &Schema) -> Vec<Self> {
        let is_short = |it: &Bytes| it.len() <= MAX_KEPT_TYPE_BYTES;
        let signed = |reducer: &Reducer| Self {
            signature: Signature::of(reducer),
            returns: Some(wire::encode(&reducer.returns).into()).filter(is_short),
        };
        schema.reducers.iter().map(signed).collect()
    }
}

impl Game {
    /// See [`Module::open_reducer`](reprise_sandbox::Module::open_reducer).
    #[inline]
    pub(super) fn open_reducer(&self, signed_name: &str) -> Option<ReducerId> {
        match &self.rules {
            Rules::Module(live) => live.instance.module().open_reducer(signed_name),
            Rules::Unpublished | Rules::Directory | Rules::Restoring(_) => None,
        }
    }

    #[inline]
    pub(super) fn signature(&self, reducer: ReducerId) -> Signature {
        match self.signed().get(usize::from(reducer.0)) {
            Some(signed) => signed.signature,
            None => Signature::of(self.tables().schema().reducer(reducer)),
        }
    }

    /// What a receipt keeps of the type that this reducer returns.
    pub(crate) fn kept_type(&self, reducer: &str) -> Option<Bytes> {
        let id = self.tables().schema().reducer_id(reducer)?;
        self.signed().get(usize::from(id.0))?.returns.clone()
    }

    /// What a reducer with this signature returns, if the live module has one.
    pub(crate) fn returns_of(&self, signature: Signature) -> Option<&Type> {
        let place = (self.signed().iter()).position(|it| it.signature == signature)?;
        Some(&self.tables().schema().reducers[place].returns)
    }

    #[inline]
    fn signed(&self) -> &[Signed] {
        match &self.rules {
            Rules::Module(live) => &live.signed,
            Rules::Unpublished | Rules::Directory | Rules::Restoring(_) => &[],
        }
    }
}
