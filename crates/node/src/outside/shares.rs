//! Having each sender's messages wait for their turn on the receiver's thread, as a player's calls do.

use reprise_actor::{Payer, Proposal};
use reprise_types::outside::{OutsideInput, Parcel};
use reprise_types::{Identity, Schema, Trigger};
use xxhash_rust::xxh3::xxh3_128;

/// One input for each message after those that have been `taken`. None runs unless the one before it has,
/// so the scheduler may drop any, and the sender then repeats the rest.
pub(super) fn singly(parcel: &Parcel, taken: u64, schema: &Schema) -> Vec<Proposal> {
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
            payer.propose(OutsideInput::Parcel(single).into())
        })
    });
    inputs.collect()
}

#[cfg(test)]
mod tests {
    use reprise_types::Timestamp;
    use reprise_types::input::Input;
    use reprise_types::outside::{Address, Message, StreamId, TypedValue};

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
    fn each_new_message_follows_the_one_before_and_is_charged_to_its_sender() {
        let split = |name| singly(&parcel(name, 0, &[2, 5, 9]), 2, &Schema::default());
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
