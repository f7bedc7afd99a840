//! Reading a frame without keeping other people's rows, which is most of what a client costs.

use reprise_types::protocol::{ServerMessage, delta};
use reprise_types::{Bytes, Malformed, QueryId, wire};

/// Parses every message and every operation, and returns the frame with only some queries' changes.
pub(super) fn skim(frame: &[u8], keeps: impl Fn(QueryId) -> bool) -> Result<Bytes, Malformed> {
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
    use reprise_types::Position;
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
}
