//! Idempotency keys that say when they were made, as a UUIDv7 does. A world can refuse such a key once it may
//! have dropped its receipt, where it must take any other for new.

use reprise_types::Timestamp;
use uuid::fmt::Hyphenated;
use uuid::{Builder, Variant, Version};

const URN_PREFIX: &str = "urn:uuid:";

/// A key as the log has it.
pub fn hash_of_key(key: &str) -> u128 {
    let hash = blake3::hash(key.as_bytes());
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is 32 bytes"))
}

/// When a key was made, if it says. The header's draft standard puts a key in double quotes. Without its hyphens a
/// UUID cannot be told from a digest.
pub fn date_of_key(key: &str) -> Option<Timestamp> {
    let key = key.trim_matches('"');
    let bare = match key.split_at_checked(URN_PREFIX.len()) {
        Some((prefix, rest)) if prefix.eq_ignore_ascii_case(URN_PREFIX) => rest,
        _ => key.trim_matches(['{', '}']),
    };
    let uuid = bare.parse::<Hyphenated>().ok()?.into_uuid();
    let is_dated =
        uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    let milliseconds = (uuid.as_u128() >> 80) as i64;
    is_dated.then_some(Timestamp(milliseconds * 1000))
}

/// A UUIDv7 of this time, with 74 of the bits of `random`, among which are its lowest 62.
pub fn dated_key(time: Timestamp, random: u128) -> String {
    let [_, _, _, _, _, _, random @ ..] = random.to_be_bytes();
    let milliseconds = (time.0 / 1000).max(0).unsigned_abs();
    (Builder::from_unix_timestamp_millis(milliseconds, &random).into_uuid()).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_uuid_of_version_7_has_a_date() {
        let time = Timestamp(1_800_000_000_123_000);
        let key = dated_key(time, u128::MAX);

        for spelling in [key.clone(), format!("{{{key}}}"), format!("urn:uuid:{key}")] {
            for it in [spelling.to_uppercase(), format!("\"{spelling}\""), spelling] {
                assert_eq!(date_of_key(&it), Some(time), "{it}");
            }
        }
        assert_eq!(date_of_key(&dated_key(Timestamp(0), 1)), Some(Timestamp(0)));
        let version_4 = format!("{}4{}", &key[..14], &key[15..]);
        for other in [version_4, key.replace('-', ""), "rent".into()] {
            assert_eq!(date_of_key(&other), None, "{other}");
        }
    }
}
