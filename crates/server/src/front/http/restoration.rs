//! Reads a step of a restore, which may come from an older `reprise`.

use reprise_types::input::Restoration;
use reprise_types::{Digest, Error, ErrorCode, Identity, SessionId, wire};

use crate::limits::MAX_RESTORE_PARTS;

/// The number of `Restoration::Open` among the steps.
const OPEN: u32 = 2;

pub(super) fn restoration(body: &[u8]) -> Result<Restoration, Error> {
    match wire::decode_within(body, MAX_RESTORE_PARTS) {
        Ok(step) => Ok(step),
        Err(wire::Undecoded::TooManyParts) => {
            Err(ErrorCode::TooLarge.because("that step has too many rows or counters; send fewer"))
        }
        Err(wire::Undecoded::Malformed) => old_opening(body).ok_or_else(|| {
            ErrorCode::Malformed.because("that is no step of a restore; use `reprise restore`")
        }),
    }
}

/// Before format 4, `Open` named players without their sessions. With any player in it, that form
/// is too short to be read as the present one.
fn old_opening(body: &[u8]) -> Option<Restoration> {
    let (step, counters, players, state): (u32, _, Vec<Identity>, Digest) =
        wire::decode_within(body, MAX_RESTORE_PARTS).ok()?;
    (step == OPEN).then(|| Restoration::Open {
        counters,
        present: players.into_iter().zip((1..).map(SessionId)).collect(),
        state,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `Open` in d455708's form: one counter, the players 300 and 9, and the hash 129.
    const OLD: [u8; 9] = [2, 1, 7, 2, 0xac, 2, 9, 0x81, 1];

    #[test]
    fn an_opening_from_before_format_4_gives_each_player_a_session() {
        let open = Restoration::Open {
            counters: vec![7],
            present: vec![(Identity(300), SessionId(1)), (Identity(9), SessionId(2))],
            state: Digest(129),
        };
        assert_eq!(restoration(&OLD).unwrap(), open);
        assert_eq!(restoration(&wire::encode(&open)).unwrap(), open);
    }

    #[test]
    fn nothing_else_is_taken_for_one() {
        let (paused, longer) = ([&[3], &OLD[1..]].concat(), [&OLD[..], &[0]].concat());
        for body in [&paused, &longer, &OLD[..8]] {
            assert_eq!(restoration(body).unwrap_err().code, ErrorCode::Malformed);
        }
    }
}
