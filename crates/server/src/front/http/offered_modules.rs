//! A publish without its module, from `reprise publish` or another node, to a node that the caller has lately sent that.
//!
//! A node keeps a module for its caller alone, so knowing the hash of another's gains nothing.

use hyper::header::{CONTENT_LENGTH, TRANSFER_ENCODING};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Request, StatusCode};
use parking_lot::Mutex;
use reprise_types::{Bytes, Identity};

use super::node_links::PassedBody;
use crate::limits::{MAX_OFFERED_MODULE_BYTES, MAX_OFFERED_MODULES, SMALL_BODY_BYTES};

/// The hash of the module that an empty body stands for.
pub const MODULE_HASH_HEADER: &str = "reprise-module";
/// The answer of a node that lacks it, and has done nothing.
pub(super) const LACKING: StatusCode = StatusCode::PRECONDITION_FAILED;

/// The most recently used last.
#[derive(Default)]
pub(super) struct OfferedModules(Mutex<Vec<(Key, Bytes)>>);

type Key = (Identity, blake3::Hash);

impl OfferedModules {
    /// The module of a publish that came with this body. It is `None` if the headers name one that is not here.
    pub(super) fn resolve(
        &self,
        caller: Identity,
        headers: &HeaderMap,
        body: Bytes,
    ) -> Option<Bytes> {
        let Some(named) = headers.get(MODULE_HASH_HEADER).filter(|_| body.is_empty()) else {
            if is_worth_naming(&body) {
                self.keep((caller, blake3::hash(&body)), body.clone());
            }
            return Some(body);
        };
        let key = (caller, blake3::Hash::from_hex(named).ok()?);
        let module = self.0.lock().iter().find(|it| it.0 == key)?.1.clone();
        self.keep(key, module.clone());
        // Every copy would run a module in which a bit had flipped here.
        (blake3::hash(&module) == key.1).then_some(module)
    }

    /// Makes room by dropping what has gone unused for longest.
    fn keep(&self, key: Key, module: Bytes) {
        let mut offered = self.0.lock();
        offered.retain(|it| it.0 != key);
        let mut bytes = module.len() + offered.iter().map(|it| it.1.len()).sum::<usize>();
        while offered.len() >= MAX_OFFERED_MODULES || bytes > MAX_OFFERED_MODULE_BYTES {
            bytes -= offered.remove(0).1.len();
        }
        offered.push((key, module));
    }
}

/// The same publish without its module, unless that is small.
pub(super) fn by_hash(head: &Parts, module: &[u8]) -> Option<Request<PassedBody>> {
    let hash = is_worth_naming(module).then(|| blake3::hash(module).to_hex())?;
    let mut head = head.clone();
    head.headers.remove(TRANSFER_ENCODING);
    head.headers.insert(CONTENT_LENGTH, 0.into());
    head.headers.insert(MODULE_HASH_HEADER, hash.parse().ok()?);
    Some(Request::from_parts(
        head,
        PassedBody::Left(Default::default()),
    ))
}

/// A request with its whole body, though it may have come with only a hash.
pub(super) fn whole(mut head: Parts, body: Bytes) -> Request<PassedBody> {
    head.headers.remove(TRANSFER_ENCODING);
    head.headers.remove(MODULE_HASH_HEADER);
    head.headers.insert(CONTENT_LENGTH, body.len().into());
    Request::from_parts(head, PassedBody::Left(body.into()))
}

/// A larger body is read only once its caller is known to have the right to publish.
fn is_worth_naming(module: &[u8]) -> bool {
    module.len() > SMALL_BODY_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLER: Identity = Identity::OWNER;

    fn module(number: u8, bytes: usize) -> Bytes {
        vec![number; bytes].into()
    }

    fn offer(offered: &OfferedModules, module: &Bytes) {
        let resolved = offered.resolve(CALLER, &HeaderMap::new(), module.clone());
        assert!(resolved.as_ref() == Some(module));
    }

    fn is_found(offered: &OfferedModules, caller: Identity, module: &Bytes) -> bool {
        let request = by_hash(&Request::new(()).into_parts().0, module).unwrap();
        let found = offered.resolve(caller, request.headers(), Bytes::new());
        assert!(found.as_ref().is_none_or(|it| it == module));
        found.is_some()
    }

    #[test]
    fn a_publish_that_came_by_its_hash_is_passed_on_whole() {
        let module = module(1, 100_000);
        let came = by_hash(&Request::new(()).into_parts().0, &module).unwrap();

        let passed = whole(came.into_parts().0, module);

        assert_eq!(passed.headers()[CONTENT_LENGTH], "100000");
        assert!(!passed.headers().contains_key(MODULE_HASH_HEADER));
    }

    #[test]
    fn a_hash_stands_for_a_module_only_for_the_caller_who_sent_it_and_while_it_is_intact() {
        let (offered, module) = (OfferedModules::default(), module(1, 100_000));
        assert!(!is_found(&offered, CALLER, &module));

        offer(&offered, &module);
        assert!(is_found(&offered, CALLER, &module));
        assert!(!is_found(&offered, Identity::administrator(7), &module));

        offered.0.lock()[0].1 = [&module[1..], &[0]].concat().into();
        assert!(!is_found(&offered, CALLER, &module));
        offer(&offered, &module);
        assert!(is_found(&offered, CALLER, &module));
    }

    #[test]
    fn only_so_many_modules_and_bytes_are_kept_and_one_in_use_stays() {
        for (bytes, most) in [
            (100_000, MAX_OFFERED_MODULES),
            (MAX_OFFERED_MODULE_BYTES / 4, 4),
        ] {
            let (offered, used) = (OfferedModules::default(), module(0, bytes));
            offer(&offered, &used);
            for number in 1..=most as u8 + 1 {
                offer(&offered, &module(number, bytes));
                assert!(is_found(&offered, CALLER, &used));
            }
            assert_eq!(offered.0.lock().len(), most);
        }
    }
}
