//! The checksum that an entry is given when it is made, and keeps wherever it goes.
//!
//! An entry's data begins with a *seal*: a mark, and then the checksum. One from before there were seals
//! begins with its time, whose first seven bytes have their top bits set, or else with zeros. No byte of
//! the mark is like those, so most of the mark would have to be spoiled for one kind to pass for the other.

/// What a sealed entry begins with.
pub const MARK: [u8; 8] = *b"RepriSum";
/// The mark and the checksum.
pub const BYTES: usize = 16;

/// Whether an entry has a seal, be it whole or not.
pub fn is_on(data: &[u8]) -> bool {
    let alike = data.iter().zip(&MARK).filter(|(byte, mark)| byte == mark);
    alike.count() > MARK.len() / 2
}

/// What an entry holds, without any seal.
pub fn contents(data: &[u8]) -> &[u8] {
    match is_on(data) {
        true => data.get(BYTES..).unwrap_or(data),
        false => data,
    }
}
