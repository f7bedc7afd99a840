//! A session's calls: each runs at most once, and never before an earlier one.

use reprise_sandbox::HostFault;
use reprise_types::input::Call;
use reprise_types::{Answer, Error, ErrorCode, Features, Identity, probe};

use crate::clock::Clock;
use crate::game::Game;
use crate::sessions::{Holdings, Receipts, Trails, Turn};
use crate::{NoticeBody, Output, World};

impl World {
    /// If the call is new, it runs, or is answered with `refusal` if there is one.
    #[inline]
    pub(super) fn settle(
        &mut self,
        call: &Call,
        refusal: Option<&Error>,
        out: &mut Output,
    ) -> Result<(), HostFault> {
        let (game, clock) = (&mut self.game, &mut self.clock);
        let handled = (self.sessions).with_receipts(
            call.session,
            |caller, presence, receipts, trails, holdings| {
                let answer = answer(
                    (call, refusal),
                    caller,
                    (receipts, trails, holdings),
                    game,
                    clock,
                    out,
                )?;
                if let (Some(answer), Some(origin)) = (answer, presence.connection()) {
                    let sequence = call.sequence;
                    out.tell(origin, NoticeBody::Reply { sequence, answer });
                }
                Ok(())
            },
        );
        handled.unwrap_or_else(|| {
            probe::reached("world: a call came after its player had left");
            Ok(())
        })
    }
}

#[inline]
fn answer(
    (call, refusal): (&Call, Option<&Error>),
    caller: Identity,
    (receipts, trails, holdings): (&mut Receipts, &mut Trails, &Holdings),
    game: &mut Game,
    clock: &mut Clock,
    out: &mut Output,
) -> Result<Option<Answer>, HostFault> {
    receipts.acknowledge(call.acknowledged);
    let has_room = !Features::at(clock.revision).bounded_sessions
        || holdings.has_room_for_call(caller, receipts);

    Ok(Some(match (receipts.turn(call), &call.invocation) {
        (Turn::PassOver, _) => return Ok(None),
        (Turn::Acknowledged, _) => {
            Answer::Refused(ErrorCode::Malformed.because("that call has already been acknowledged"))
        }
        (Turn::Settled(Some(answer)), _) => {
            probe::reached("world: a retry got its receipt");
            answer.clone()
        }
        (Turn::Settled(None), _) => superseded(),
        (Turn::Next, None) if refusal.is_none() => {
            receipts.skip(call.sequence);
            superseded()
        }
        (Turn::Next, _) if receipts.is_full() || !has_room => {
            receipts.skip(call.sequence);
            let problem = "the session holds too many answers that it has not acknowledged";
            Answer::NeverRuns(ErrorCode::Overloaded.because(problem))
        }
        (Turn::Next, invocation) => {
            let answer = match (refusal, invocation) {
                (None, Some(it)) => game.leaving(trails.renew(&it.reducer), |game| {
                    clock.sequence = Some(call.sequence);
                    let answer = game.invoke(it, caller, Some(call.session), clock, out);
                    clock.sequence = None;
                    answer
                })?,
                _ => refusal.cloned().map_or_else(superseded, Answer::NeverRuns),
            };
            receipts.keep(call.sequence, answer.clone());
            answer
        }
    }))
}

fn superseded() -> Answer {
    probe::reached("world: a call was superseded");
    let reason = "the call was withdrawn or turned away, or a later one was settled first";
    Answer::NeverRuns(ErrorCode::Superseded.because(reason))
}
