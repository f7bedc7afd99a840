//! The transaction that a reducer runs in.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use reprise_types::abi::Context;
use reprise_types::outside::operation;
use reprise_types::{Account, Identity, Position, Timestamp};

use crate::{Event, Row, Table, host};

/// A reducer's way to the world. Each `#[table]` adds a method to it, such as `tx.vein()`.
pub struct Tx {
    context: Context,
    /// The table and the packed row of the timer that this call is for, if that table has an `#[every]` column.
    pub(crate) fired: Option<(u32, Vec<u8>)>,
    /// Most calls draw no random numbers, and should not pay to start a generator.
    rng: Option<Box<ChaCha12Rng>>,
}

impl Tx {
    #[cfg(target_arch = "wasm32")]
    pub(crate) fn new(context: Context) -> Self {
        Self {
            context,
            fired: None,
            rng: None,
        }
    }

    /// Who is calling. For a timer, that is [`Identity::WORLD`].
    pub fn caller(&self) -> Identity {
        self.context.caller
    }

    /// What the caller's token said, or `None` for a guest, an administrator or a timer. Accounts are personal
    /// data, so a world keeps them only if its `connect` takes an `Option<Account>`. In any other, this fails the call.
    pub fn caller_account(&self) -> Option<Account> {
        let part = |number: u16| host::outside(operation::ACCOUNT, &number.to_be_bytes());
        Account::from_parts((0..).map_while(part))
    }

    /// The id of the session that the call was made in, or that `connect` or `disconnect` is about.
    /// No other session of the world ever has it. Timers and calls over HTTP have none.
    pub fn session(&self) -> Option<u64> {
        host::session()
    }

    /// Closes a player's connections with this reason, if the transaction commits. None of their
    /// calls runs afterwards, and `disconnect` soon runs for each session. In `connect`, it spares
    /// the session that is arriving.
    ///
    /// The player may come back, unless `connect` turns them away.
    pub fn end_sessions(&self, player: Identity, reason: &str) {
        host::end_sessions(player, reason);
    }

    /// The time that this transaction was given. It never goes back.
    pub fn time(&self) -> Timestamp {
        self.context.time
    }

    /// This transaction's place in the world's history, which no other has.
    pub fn log_position(&self) -> Position {
        self.context.position
    }

    /// How much more work this call may do, which is the same on every copy and in every replay.
    ///
    /// A call that passes its budget is rolled back whole. So a tick should stop while a tenth is left, which also
    /// pays for clearing up, and go on from there the next time.
    pub fn budget_left(&self) -> Duration {
        Duration::from_micros(host::budget_left_us().into())
    }

    /// Random numbers that are the same on every copy, and that no player can predict.
    pub fn rng(&mut self) -> &mut (impl rand::CryptoRng + use<>) {
        let start = || Box::new(ChaCha12Rng::from_seed(host::seed()));
        &mut **self.rng.get_or_insert_with(start)
    }

    /// Whether this is a client's prediction, and not the call itself. A predicted reducer can then skip what
    /// players do not see, such as a private ledger. It is a constant, so it costs a world nothing.
    #[inline]
    pub fn is_prediction(&self) -> bool {
        crate::predicting::IS_PREDICTING
    }

    /// Sends an event to those watching, if the transaction commits.
    pub fn emit<E: Event>(&self, event: &E) {
        host::emit(E::declaration(), &host::packed(event));
    }

    /// A table by the type of its rows, for code that works with any table.
    pub fn table<R: Row>(&self) -> Table<R> {
        Table::HANDLE
    }
}
