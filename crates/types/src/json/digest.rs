//! A hash of a JSON text that ignores its spacing and the order of its names, and builds no tree.

use std::fmt;

use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Digest;

/// Hashes values that stand one after another. No value counts as an empty object, and a text that is not
/// JSON counts byte by byte.
pub fn digest(text: &[u8]) -> Digest {
    let text = match text.trim_ascii() {
        [] => b"{}",
        text => text,
    };
    let mut values = serde_json::Deserializer::from_slice(text).into_iter();
    let hash = values.try_fold(Hash::of(Kind::List, &[]), |all, next| {
        Some(all.then(next.ok()?))
    });
    Digest(hash.unwrap_or_else(|| Hash::of(Kind::NotJson, text)).0)
}

enum Kind {
    Null,
    Flag,
    Integer,
    Float,
    Text,
    List,
    Object,
    Pair,
    NotJson,
}

#[derive(Clone, Copy)]
struct Hash(u128);

impl Hash {
    fn of(kind: Kind, bytes: &[u8]) -> Self {
        Self(xxh3_128_with_seed(bytes, kind as u64))
    }

    fn then(self, next: Self) -> Self {
        let both = [self, next].map(|it| it.0.to_le_bytes());
        Self::of(Kind::Pair, both.as_flattened())
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(Hasher)
    }
}

struct Hasher;

impl<'de> Visitor<'de> for Hasher {
    type Value = Hash;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_unit<E>(self) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Null, &[]))
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Flag, &[flag.into()]))
    }

    fn visit_u64<E>(self, number: u64) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Integer, &i128::from(number).to_le_bytes()))
    }

    fn visit_i64<E>(self, number: i64) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Integer, &i128::from(number).to_le_bytes()))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Float, &number.to_le_bytes()))
    }

    fn visit_str<E>(self, text: &str) -> Result<Hash, E> {
        Ok(Hash::of(Kind::Text, text.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Hash, A::Error> {
        let mut all = Hash::of(Kind::List, &[]);
        while let Some(item) = items.next_element()? {
            all = all.then(item);
        }
        Ok(all)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Hash, A::Error> {
        let mut sum = 0_u128;
        while let Some((name, value)) = map.next_entry::<Hash, Hash>()? {
            sum = sum.wrapping_add(name.then(value).0);
        }
        Ok(Hash::of(Kind::Object, &sum.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use super::digest;

    #[test]
    fn only_spacing_and_the_order_of_names_are_ignored() {
        let first = digest(br#"{"from":1,"to":[2,3]}"#);

        assert_eq!(digest(br#" { "to": [2, 3], "from": 1 } "#), first);
        for other in [
            r#"{"from":1,"to":[3,2]}"#,
            r#"{"to":1,"from":[2,3]}"#,
            r#"{"from":"1","to":[2,3]}"#,
            r#"{"from":1,"to":[2,3]} {}"#,
            r#"{"from":1,"to":[2,3]} {"#,
        ] {
            assert_ne!(digest(other.as_bytes()), first, "{other}");
        }
    }
}
