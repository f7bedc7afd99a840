//! Having messages and outcomes wait for their turn on a world's thread, as a player's calls do.

use reprise_actor::{Payer, Proposal};
use reprise_types::outside::{OutsideInput, Parcel, Target};
use reprise_types::{Identity, Schema, Trigger};
use reprise_world::limits::OUTCOME_WORK_PER_INPUT_US;
use reprise_world::outside::Outgoing;
use xxhash_rust::xxh3::xxh3_128;

/// One input for each message after those that have been `taken`. None runs unless the one before it has,
/// so the scheduler may drop any, and the sender then repeats the rest.
pub(super) fn singly(
    parcel: &Parcel,
    input_of: impl Fn(Parcel) -> OutsideInput,
    taken: u64,
    schema: &Schema,
) -> Vec<Proposal> {
    let sender = Payer::new(
        Identity::account(xxh3_128(parcel.from.name.as_bytes())),
        None,
    );
    let mut after = parcel.after;
    let inputs = parcel.messages.iter().filter_map(|message| {
        let after = std::mem::replace(&mut after, message.number);
        (message.number > taken).then(|| {
            let (from, messages) = (parcel.from.clone(), vec![message.clone()]);
            let single = Parcel {
                from,
                after,
                messages,
                ..*parcel
            };
            let reducer = schema.triggered(&message.reducer, Trigger::Message);
            let payer = reducer.map_or(sender, |it| sender.running(it, schema));
            payer.propose(input_of(single).into())
        })
    });
    inputs.collect()
}

/// Who pays for an input that settles requests, from this one on. A player's text may name a destination, so
/// there are only two accounts: one for the outcomes of all messages, and one for those of all HTTP calls.
pub(super) fn outcome_payer(first: &Outgoing, schema: &Schema) -> Payer {
    // No world's name has a slash, so these are no sender's accounts.
    let (account, further_us) = match first.request.target {
        Target::World { .. } => ("/messages", OUTCOME_WORK_PER_INPUT_US),
        Target::Http(_) => ("/calls", 0),
    };
    let payer = Payer::new(Identity::account(xxh3_128(account.as_bytes())), None);
    let reducer = first
        .request
        .then
        .as_ref()
        .and_then(|it| schema.triggered(it, Trigger::Outcome).ok());
    let mut payer = reducer.map_or(payer, |it| payer.running(it, schema));
    payer.budget_us += further_us;
    payer
}

#[cfg(test)]
mod tests {
    use reprise_types::Timestamp;
    use reprise_types::input::Input;
    use reprise_types::outside::{Address, HttpRequest, Message, Request, StreamId, TypedValue};

    use super::*;

    fn parcel(name: &str, after: u64, numbers: &[u64]) -> Parcel {
        let message = |&number| Message {
            number,
            sent_at: Timestamp(0),
            reducer: "arrive".into(),
            value: TypedValue::of(&0u8),
        };
        Parcel {
            from: Address {
                name: name.into(),
                ..Address::default()
            },
            position: Default::default(),
            to: 0,
            stream: StreamId([0; 16]),
            acknowledged: 0,
            after,
            messages: numbers.iter().map(message).collect(),
        }
    }

    #[test]
    fn outcomes_have_one_account_however_many_worlds_are_named() {
        let share = |target| {
            let request = Request {
                target,
                then: None,
                value: TypedValue::of(&0u8),
            };
            let outgoing = Outgoing {
                timer_of: None,
                stream: StreamId([0; 16]),
                number: 1,
                sent_at: Timestamp(0),
                bound_to: None,
                request: request.into(),
            };
            outcome_payer(&outgoing, &Schema::default()).share()
        };
        let to = |name: &str| {
            share(Target::World {
                name: name.into(),
                reducer: "arrive".into(),
            })
        };

        assert!(to("east") == to("north"));
        assert!(to("east") != share(Target::Http(HttpRequest::get("https://pay.example"))));
    }

    #[test]
    fn each_new_message_follows_the_one_before_and_is_charged_to_its_sender() {
        let split = |name| {
            singly(
                &parcel(name, 0, &[2, 5, 9]),
                OutsideInput::Parcel,
                2,
                &Schema::default(),
            )
        };
        let input = |after, number| {
            Proposal::from(Input::from(OutsideInput::Parcel(parcel(
                "west",
                after,
                &[number],
            ))))
        };
        let share = |name, place: usize| split(name)[place].payer.unwrap().share();

        assert_eq!(split("west"), [input(2, 5), input(5, 9)]);
        assert!(share("west", 0) == share("west", 1) && share("west", 0) != share("east", 0));
    }
}
