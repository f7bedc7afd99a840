//! What the directory says of the history that a message is bound to.
//!
//! A restore gives a world's line another life, perhaps under another name, and the messages for it follow that line.

use reprise_directory::{self as directory, Receiver};
use reprise_store::Tables;
use reprise_types::outside::{Address, OutsideInput, Settlement, StreamId};
use reprise_types::probe::planted;
use reprise_types::{FoundingId, WorldId};
use reprise_world::outside::final_receipt;

use crate::commit::beginning::address_of;

/// Where the messages that are bound to a history must go.
#[derive(Debug, PartialEq)]
pub(super) enum Whereabouts {
    /// To that history, which is listed, or may be for all that these tables can say.
    Listed,
    /// To this later life of its line.
    Succeeded(Address),
    /// Nowhere yet, since a restore has yet to fill its line's next life.
    Pending,
    /// Nowhere, ever. This says what has become of them.
    Ended(Settlement),
    /// The directory has never listed it. It may only be new to this node, or it may be of another cluster.
    Unknown,
}

pub(super) fn is_listed(tables: &Tables, history: &Address) -> bool {
    directory::world(tables, history.id).is_some_and(|it| it.nonce == history.nonce)
}

/// Whether a history's line has a live world, or is to have one.
pub(super) fn goes_on(tables: &Tables, history: &Address) -> bool {
    let receiver = || directory::receiver(tables, history);
    is_listed(tables, history) || matches!(receiver(), Some(Receiver::Live(_) | Receiver::Pending))
}

/// Tables that do not list the sender settle nothing. They may lack the restore that made it, and have the final receipts of a
/// life which that restore has undone.
pub(super) fn whereabouts(
    tables: &Tables,
    cluster: Option<FoundingId>,
    sender: WorldId,
    to: &Address,
    stream: StreamId,
) -> Whereabouts {
    if is_listed(tables, to) || directory::world(tables, sender).is_none() {
        return Whereabouts::Listed;
    }
    let by_receipts = |receipts: Option<Vec<u8>>| final_receipt(&receipts?, to, stream);
    let given_up = || Settlement::Gone(to.clone());
    match directory::receiver(tables, to).filter(|_| !planted("messages-ignore-lines")) {
        Some(Receiver::Live(row)) => Whereabouts::Succeeded(address_of(row)),
        Some(Receiver::Pending) if planted("pending-lines-are-gone") => {
            Whereabouts::Ended(given_up())
        }
        Some(Receiver::Pending) => Whereabouts::Pending,
        Some(Receiver::Ended { mut last, .. }) if last.nonce != to.nonce => {
            if directory::cluster_of(tables, last.nonce) != cluster {
                last.id = WorldId::DIRECTORY;
            }
            Whereabouts::Succeeded(last)
        }
        Some(Receiver::Ended { receipts, .. }) => {
            Whereabouts::Ended(by_receipts(receipts).unwrap_or_else(given_up))
        }
        None => match by_receipts(directory::receipts_of(tables, to)) {
            Some(settlement) => Whereabouts::Ended(settlement),
            // A world whose id the directory has passed is certainly deleted.
            None if to.id <= directory::newest_world(tables) => Whereabouts::Ended(given_up()),
            None => Whereabouts::Unknown,
        },
    }
}

/// The input that binds to a successor the messages for a name that are bound to an earlier life.
pub(super) fn follow(name: &str, from: &Address, to: Address) -> OutsideInput {
    let (name, from) = (name.to_owned(), from.nonce);
    OutsideInput::Follow { name, from, to }
}

#[cfg(test)]
mod tests {
    use reprise_directory::{Context, Duty, Newcomer, calls};
    use reprise_store::Store;
    use reprise_types::input::Invocation;
    use reprise_types::{Identity, Position, Revision, Timestamp};

    use super::*;

    fn run(store: &mut Store, call: Invocation) {
        let (revision, time) = (Revision::NEWEST, Timestamp(0));
        let rule = directory::schema().reducer_id(&call.reducer).unwrap();
        directory::run(store, rule, &call.arguments, Context { revision, time }).unwrap();
        store.commit(&mut Vec::new());
    }

    #[test]
    fn a_view_from_before_the_senders_birth_settles_none_of_its_messages() {
        let mut store = Store::new(directory::schema());
        let founder = Newcomer {
            name: "a".into(),
            url: "http://a:1".into(),
            peer: "a:2".into(),
            duty: Duty::Votes,
        };
        run(
            &mut store,
            calls::found(vec![(founder, Default::default())]),
        );
        run(&mut store, calls::create_world("east", 7, Identity::OWNER));
        let to = address_of(directory::find(store.tables(), "east").unwrap());
        run(&mut store, calls::delete_world(to.id, Position(9)));
        let (sender, stream) = (WorldId(to.id.0 + 1), StreamId(Default::default()));
        let ask = |store: &Store| whereabouts(store.tables(), None, sender, &to, stream);

        assert_eq!(ask(&store), Whereabouts::Listed);

        run(&mut store, calls::create_world("west", 8, Identity::OWNER));
        assert_eq!(
            ask(&store),
            Whereabouts::Ended(Settlement::Gone(to.clone()))
        );
    }
}
