//! Lending a busy world memory for its receipts, while its nodes have some to spare.
//!
//! Each node says in its pings what it can spare. Copies must refuse the same calls, so the primary logs what
//! the world's receipts may come to, and moves that as they grow and as other worlds take their part.

use reprise_actor::Progress;
use reprise_types::input::Input;
use reprise_types::{Features, WorldId};

use crate::commit::cap::least_of_voters;
use crate::host::context::Context;
use crate::limits::{LEAST_BORROWING_BYTES, LEAST_LOAN_BYTES, SPARE_BYTES_PER_LENT_BYTE};

/// The input that changes the world's loan, if it should change.
pub(crate) fn review(progress: &Progress, context: &Context<'_>) -> Option<Input> {
    let (receipts, loan) = (progress.receipt_bytes, progress.receipt_limit_bytes);
    if context.world == WorldId::DIRECTORY || !Features::at(progress.revision).receipt_loans {
        return None;
    }
    let spare = match receipts >= LEAST_BORROWING_BYTES / if loan > 0 { 2 } else { 1 } {
        true => least_of_voters(context, |it| it.spare_bytes)?,
        false => 0,
    };
    Some(loan_for(receipts, spare, loan))
        .filter(|&next| next != loan)
        .map(Input::ReceiptLimit)
}

/// A loan stays as it is while what is left of it is about right, so that few are logged.
fn loan_for(receipts: u64, spare: u64, loan: u64) -> u64 {
    let (left, due) = (
        loan.saturating_sub(receipts),
        spare / SPARE_BYTES_PER_LENT_BYTE,
    );
    match due {
        ..LEAST_LOAN_BYTES => 0,
        _ if (due / 2..=due.saturating_mul(2)).contains(&left) => loan,
        _ => receipts + due,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1 << 30;

    #[test]
    fn a_loan_is_moved_seldom_and_never_passes_what_the_nodes_can_spare() {
        let (mut receipts, mut loan, mut changes) = (0, 0, 0);
        loop {
            let next = loan_for(receipts, 2 * GB - receipts, loan);
            changes += u32::from(next != loan);
            loan = next;
            assert!(loan <= 2 * GB);
            if receipts >= loan {
                break;
            }
            receipts += 100_000;
        }

        assert!(receipts > 2 * GB / 100 * 99 && changes < 50, "{changes}");
        assert_eq!(loan_for(GB, 0, 2 * GB), 0);
    }
}
