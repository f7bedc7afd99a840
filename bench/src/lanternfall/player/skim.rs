//! Reading a frame without keeping other people's rows, which is most of what a client costs.

use reprise_types::protocol::{ServerMessage, delta};
use reprise_types::{Bytes, Malformed, Position, QueryId, wire};

/// Parses every message and every operation, and returns the frame with only some queries' changes.
pub(crate) fn skim(frame: &[u8], keeps: impl Fn(QueryId) -> bool) -> Result<Bytes, Malformed> {
    let (mut rest, mut out) = (frame, Vec::new());
    while !rest.is_empty() {
        let mut message = wire::take(&mut rest)?;
        let changes = match &mut message {
            ServerMessage::Update { delta, .. } => Some(delta),
            ServerMessage::Subscribed { result, .. } => {
                result.as_mut().ok().map(|it| &mut it.delta)
            }
            _ => None,
        };
        if let Some(changes) = changes {
            *changes = skim_delta(changes, &keeps)?;
        }
        wire::write(&mut out, &message);
    }
    Ok(out.into())
}

/// Parses a frame in the same way. If it is one update of which nothing would be kept, returns its position.
pub(super) fn only_position(mut frame: &[u8], keeps: impl Fn(QueryId) -> bool) -> Option<Position> {
    match wire::take(&mut frame).ok()? {
        ServerMessage::Update { position, delta } if frame.is_empty() => skim_delta(&delta, keeps)
            .ok()?
            .is_empty()
            .then_some(position),
        _ => None,
    }
}

fn skim_delta(changes: &[u8], keeps: impl Fn(QueryId) -> bool) -> Result<Bytes, Malformed> {
    let mut kept = Vec::new();
    for section in delta::sections(changes) {
        let (query, operations) = section?;
        match keeps(query) {
            true => delta::write_section(&mut kept, query, operations),
            false => delta::operations(operations).try_for_each(|it| it.map(drop))?,
        }
    }
    Ok(kept.into())
}

#[cfg(test)]
mod tests {
    use reprise_types::protocol::delta::Operation;

    use super::*;

    fn frame(sections: &[(u32, &[u8])]) -> Vec<u8> {
        let (mut changes, mut frame) = (Vec::new(), Vec::new());
        for &(query, operations) in sections {
            delta::write_section(&mut changes, QueryId(query), operations);
        }
        ServerMessage::write_update(&mut frame, Position(7), &changes);
        wire::write(&mut frame, &ServerMessage::Pong);
        frame
    }

    #[test]
    fn changes_that_are_not_kept_must_still_be_well_formed() {
        let mut put = Vec::new();
        Operation::Put(b"a row").write(&mut put);
        let skimmed = |sections| skim(&frame(sections), |query| query == QueryId(0));

        let (whole, cut_short) = ([(5, &put[..]), (0, &put)], [(5, &put[..3])]);
        assert_eq!(skimmed(&whole), Ok(frame(&[(0, &put)]).into()));
        assert!(skimmed(&cut_short).is_err());
    }

    #[test]
    fn a_frame_is_only_a_position_if_it_is_one_sound_update_of_other_peoples_rows() {
        let mut put = Vec::new();
        Operation::Put(b"a row").write(&mut put);
        let only = |frame: &[u8]| only_position(frame, |query| query == QueryId(0));
        let without_pong = |sections| only(frame(sections).split_last().unwrap().1);

        let (others, own, cut_short) = ([(5, &put[..])], [(0, &put[..])], [(5, &put[..3])]);
        assert_eq!(without_pong(&others), Some(Position(7)));
        assert_eq!(without_pong(&own), None);
        assert_eq!(without_pong(&cut_short), None);
        assert_eq!(only(&frame(&others)), None);
    }
}
