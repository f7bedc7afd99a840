//! What is around every file: a version, the path that it was written to, and a checksum. It is the
//! same in every version, so a newer file, a foreign one and a damaged one can be told apart.

use reprise_types::{Bytes, Malformed, wire};
use xxhash_rust::xxh3::xxh3_128;

use crate::{ArchiveError, Result};

const MAGIC: &[u8; 8] = b"RPRSARCH";
const VERSION: u32 = 2;

pub(crate) fn seal(path: &str, body: &[u8]) -> Bytes {
    let mut bytes = MAGIC.to_vec();
    wire::write(&mut bytes, &(VERSION, path));
    bytes.extend_from_slice(body);
    bytes.extend(xxh3_128(&bytes).to_be_bytes());
    bytes.into()
}

pub(crate) fn open(path: &str, sealed: &Bytes) -> Result<Bytes> {
    let (version, home, body) = unwrap(sealed).map_err(|it| ArchiveError::damaged(path, it))?;
    let file = path.to_owned();
    if version > VERSION {
        Err(ArchiveError::Newer { file, version })
    } else if version < VERSION {
        Err(ArchiveError::Older { file, version })
    } else if home != path {
        Err(ArchiveError::Foreign { file, home })
    } else {
        Ok(sealed.slice_ref(body))
    }
}

fn unwrap(sealed: &[u8]) -> Result<(u32, String, &[u8]), Malformed> {
    const STRANGE: Malformed = Malformed("it is not a file of a Reprise archive");
    let (covered, checksum) = sealed.split_last_chunk().ok_or(STRANGE)?;
    let mut body = covered.strip_prefix(MAGIC).ok_or(STRANGE)?;
    if xxh3_128(covered) != u128::from_be_bytes(*checksum) {
        return Err(Malformed("its checksum is wrong"));
    }
    let (version, home) = wire::take(&mut body)?;
    Ok((version, home, body))
}
