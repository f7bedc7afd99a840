//! A test world's dealings with the outside. Nothing leaves one by itself: the test carries its
//! messages, and answers its HTTP calls.

use reprise_types::input::Action;
use reprise_types::outside::{
    HttpRequest, Order, Outcome, OutsideInput, Payload, Response, Target,
};
use reprise_types::{Bytes, Failure, Identity};
use reprise_world::outside::Outgoing;

use crate::TestWorld;

/// Carries messages and their outcomes between these worlds until none is left. A message for any other
/// world waits, unless the test [refuses](TestWorld::refuse_messages) it.
#[track_caller]
pub fn deliver<'a>(worlds: impl IntoIterator<Item = &'a mut TestWorld>) {
    const MAX_PARCELS: usize = 100_000;
    let mut worlds = Vec::from_iter(worlds);
    for _ in 0..MAX_PARCELS {
        let mut pairs =
            (0..worlds.len()).flat_map(|from| (0..worlds.len()).map(move |to| (from, to)));
        let Some((from, to)) =
            pairs.find(|&(from, to)| worlds[from].has_messages_for(worlds[to].name()))
        else {
            return;
        };
        let address = worlds[to].world.outside().address.clone();
        let (name, through) = (address.name.clone(), u64::MAX);
        worlds[from].apply(
            OutsideInput::Bind {
                name: name.clone(),
                through,
                to: Some(address),
            }
            .into(),
        );

        let sender = &worlds[from].world;
        let parcel = sender
            .outside()
            .parcel(&name, (0, through), sender.position())
            .expect("they are bound");
        let stream = parcel.stream;
        worlds[to].apply(OutsideInput::Parcel(parcel).into());

        let receiver = &worlds[to].world;
        let receipt = receiver
            .outside()
            .receipt(stream, receiver.position())
            .expect("it has taken them");
        worlds[from].apply(OutsideInput::Receipt(receipt).into());
    }
    panic!("these worlds never stop sending to each other");
}

impl TestWorld {
    /// The world's name.
    pub fn name(&self) -> &str {
        &self.world.outside().address.name
    }

    /// Takes messages from a world, as `reprise messages accept` does.
    pub fn accept(&mut self, pattern: &str) {
        self.order(Order::Accept(pattern.into(), true));
    }

    /// Sets a setting, or with `None` removes it.
    pub fn set_setting<'a>(&mut self, name: &str, value: impl Into<Option<&'a str>>) {
        self.order(Order::Setting(name.into(), value.into().map(String::from)));
    }

    /// Lets reducers name this secret. It has no value, since no reducer could read one.
    pub fn add_secret(&mut self, name: &str) {
        self.order(Order::Secret(name.into(), Some(Bytes::new())));
    }

    /// Refuses the messages that wait for a world, as if there were no such world.
    pub fn refuse_messages(&mut self, world: &str) {
        let through = self.world.outside().outbox.last_number();
        while self
            .world
            .outside()
            .outbox
            .unbound(world, through)
            .next()
            .is_some()
        {
            self.apply(
                OutsideInput::Bind {
                    name: world.into(),
                    through,
                    to: None,
                }
                .into(),
            );
        }
    }

    /// The HTTP calls that await their outcomes, from the oldest on.
    pub fn http_calls(&self) -> Vec<HttpRequest> {
        self.waiting_calls()
            .into_iter()
            .map(|it| it.1.clone())
            .collect()
    }

    /// Gives the oldest of those its outcome.
    #[track_caller]
    pub fn answer_http(&mut self, outcome: Outcome<Response>) {
        let (oldest, _) = *self
            .waiting_calls()
            .first()
            .expect("an HTTP call is waiting");
        let (destination, number) = (
            oldest.request.target.destination().to_owned(),
            oldest.number,
        );
        self.output.clear();
        self.apply(
            OutsideInput::Fetched {
                destination,
                number,
                outcome,
            }
            .into(),
        );
    }

    /// Runs a webhook reducer, as for a new delivery whose signature is good.
    #[track_caller]
    pub fn webhook(&mut self, reducer: &str, payload: Payload) -> Result<(), Failure> {
        let id = u128::from(self.world.position().0).to_le_bytes();
        let delivery = Action::Outside(Order::Deliver(reducer.into(), id, payload));
        self.ask(Identity::WORLD, delivery).map(drop)
    }

    /// The errors of the `outcome` reducers that have failed. The world keeps those outcomes.
    pub fn failed_outcomes(&self) -> Vec<String> {
        self.world
            .outside()
            .outbox
            .failed()
            .map(|it| it.error.clone())
            .collect()
    }

    /// Runs those reducers again, as `reprise outbox retry --all` does.
    pub fn retry_failed_outcomes(&mut self) {
        for number in Vec::from_iter(
            self.world
                .outside()
                .outbox
                .failed()
                .map(|it| it.outgoing.number),
        ) {
            self.order(Order::RetryFailed(vec![number]));
        }
    }

    fn waiting_calls(&self) -> Vec<(&Outgoing, &HttpRequest)> {
        let outbox = &self.world.outside().outbox;
        let all = outbox.queues().flat_map(|it| outbox.after(it.0, 0));
        let mut calls = Vec::from_iter(all.filter_map(|it| match &it.request.target {
            Target::Http(call) => Some((it, call)),
            Target::World { .. } => None,
        }));
        calls.sort_by_key(|it| it.0.number);
        calls
    }

    fn has_messages_for(&self, world: &str) -> bool {
        self.world.outside().outbox.queue(world).is_some()
    }

    fn order(&mut self, order: Order) {
        self.ask(Identity::OWNER, Action::Outside(order))
            .expect("an order is refused or carried out");
    }
}
