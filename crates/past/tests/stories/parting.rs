//! A sender whose receiver is deleted while messages are on their way, and where the two then agree.

use std::time::Duration;

use reprise_past::{Cut, Member, Standing, make_consistent};
use reprise_types::input::Action;
use reprise_types::outside::{Address, Message, Order, OutsideInput, Parcel, Receipt, StreamId};
use reprise_types::{Identity, Position, WorldId};
use reprise_world::outside::final_receipt;

use crate::studio::Studio;

fn world(name: &str, nonce: u64) -> Studio {
    let mut studio = Studio::begun();
    let (name, id) = (name.into(), WorldId(nonce));
    hear(
        &mut studio,
        OutsideInput::Identify(Address { name, id, nonce }),
    );
    studio.publish("caravan");
    studio
}

fn hear(studio: &mut Studio, input: OutsideInput) {
    studio.log(|it| it.inputs.push(input.into()));
}

fn address(studio: &Studio) -> Address {
    studio.world.outside().address.clone()
}

struct Pair {
    west: Studio,
    east: Studio,
    stream: StreamId,
}

impl Pair {
    /// Three crates are on their way to the east.
    fn new() -> Self {
        let (mut west, mut east) = (world("west", 1), world("east", 2));
        let accept = Order::Accept("west".into(), true);
        east.ask(Identity::OWNER, Action::Outside(accept));
        west.call("stock", (1u64, 3u64));
        (0..3).for_each(|_| _ = west.call("ship", ("east".to_owned(),)));
        let (name, through, to) = ("east".into(), 3, Some(address(&east)));
        hear(&mut west, OutsideInput::Bind { name, through, to });
        let stream = west.world.outside().outbox.get("east", 1).unwrap().stream;
        Self { west, east, stream }
    }

    fn deliver(&mut self, number: u64) {
        let outgoing = self
            .west
            .world
            .outside()
            .outbox
            .get("east", number)
            .unwrap();
        let parcel = Parcel {
            from: address(&self.west),
            position: self.west.world.position(),
            to: 2,
            stream: self.stream,
            acknowledged: 0,
            after: 0,
            messages: vec![Message {
                number,
                sent_at: outgoing.sent_at,
                reducer: "arrive".into(),
                value: outgoing.request.value.clone(),
            }],
        };
        hear(&mut self.east, OutsideInput::Parcel(parcel));
    }

    fn acknowledge(&mut self) {
        let inboxes = &self.east.world.outside().inboxes;
        let receipt = Receipt {
            from: address(&self.east),
            position: self.east.world.position(),
            stream: self.stream,
            outcomes: inboxes.outcomes(self.stream).unwrap().clone(),
        };
        hear(&mut self.west, OutsideInput::Receipt(receipt));
    }

    /// The west reads the east's final receipts, and plays on.
    fn part(&mut self) {
        let receipts = self.east.world.outside().final_receipts();
        let ended = final_receipt(&receipts, &address(&self.east), self.stream)
            .map(|it| it.into_input("east"));
        hear(&mut self.west, ended.unwrap());
        self.west.call("stock", (0u64, 0u64));
    }

    /// Where the west agrees with the east, which stands there and may have to go back for a third.
    fn west_beside(&self, east: Standing, absent: &Cut) -> Position {
        let pasts = [self.west.past(), self.east.past()];
        let member = |name, past, standing| Member {
            name,
            past,
            standing,
            is_deleted: true,
        };
        let mut members = [
            member("west", &pasts[0], Standing::of(&self.west.world)),
            member("east", &pasts[1], east),
        ];
        make_consistent(&mut members, absent, Duration::from_secs(30)).unwrap();
        members[0].standing.position
    }

    fn west_beside_the_end(&self) -> Position {
        self.west_beside(Standing::of(&self.east.world), &Cut::new())
    }
}

#[test]
fn a_sender_is_not_taken_back_for_final_receipts_that_are_true() {
    for taken in 0..=3 {
        let mut pair = Pair::new();
        (1..=taken).for_each(|it| pair.deliver(it));
        pair.part();

        assert_eq!(pair.west_beside_the_end(), pair.west.world.position());
    }
}

#[test]
fn a_sender_goes_back_if_its_receiver_lacks_what_the_final_receipts_say() {
    let mut pair = Pair::new();
    let early = Standing::of(&pair.east.world);
    let stranger = Parcel {
        from: Address {
            name: "north".into(),
            id: WorldId(3),
            nonce: 3,
        },
        position: Position(9),
        to: 2,
        stream: StreamId(Default::default()),
        acknowledged: 0,
        after: 0,
        messages: vec![Message {
            number: 1,
            sent_at: pair.east.now,
            reducer: String::new(),
            value: reprise_types::outside::TypedValue::of(&()),
        }],
    };
    hear(&mut pair.east, OutsideInput::Parcel(stranger));
    pair.deliver(1);
    let before = pair.west.world.position();
    pair.part();

    assert_eq!(pair.west_beside(early, &Cut::new()), before);
    let (end, north) = (Standing::of(&pair.east.world), [(3, Position(8))]);
    assert_eq!(pair.west_beside(end, &north.into()), before);
}

#[test]
fn a_sender_goes_back_if_its_receiver_has_what_the_final_receipts_deny() {
    let mut pair = Pair::new();
    pair.deliver(1);
    let (before, receipts) = (
        pair.west.world.position(),
        pair.east.world.outside().final_receipts(),
    );
    pair.deliver(2);
    let ended =
        final_receipt(&receipts, &address(&pair.east), pair.stream).map(|it| it.into_input("east"));
    hear(&mut pair.west, ended.unwrap());

    assert_eq!(pair.west_beside_the_end(), before);
}

#[test]
fn a_sender_goes_back_for_messages_that_have_just_ended_as_unknown() {
    let mut pair = Pair::new();
    let before = pair.west.world.position();
    hear(&mut pair.west, OutsideInput::Gone(address(&pair.east)));

    assert_eq!(pair.west_beside_the_end(), before);
}

#[test]
fn final_receipts_do_not_hide_what_a_sender_needs_of_its_receiver() {
    let mut pair = Pair::new();
    pair.deliver(1);
    pair.acknowledge();
    let heard = pair.east.world.position();
    pair.deliver(2);
    pair.part();

    let parting = pair.west.past().parting(&Standing::of(&pair.west.world), 2);

    let parting = parting.unwrap().unwrap();
    assert_eq!((parting.last_word, parting.delivered), (heard, 1));
    assert_eq!(parting.run_in(&pair.east.world), 1);
}
