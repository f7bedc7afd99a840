//! The random games against a single world and the query engine, with no cluster in between.
//!
//! This is the quick way to tell a wrong model, store or query plan from a wrong protocol.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use reprise_query::{Budget, Catalog, FeedId, Feeds};
use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::{Action, Attach, Batch, Call, Claim, Input, Invocation, Keyed, Origin};
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::{
    Answer, BootId, IndexId, NodeId, Sequence, SessionId, Table, TableId, Timestamp, Trigger, Type,
};
use reprise_world::{NoticeBody, Output, World};

use super::*;
use crate::model::{Row, pack_all};

const PEOPLE: [Identity; 4] = [
    Identity::OWNER,
    Identity(7),
    Identity(1 << 70),
    Identity(99),
];
const NOW: Timestamp = Timestamp(1_700_000_000_000_000);
const ORIGIN: Origin = Origin {
    node: NodeId(1),
    boot: BootId(1),
    ticket: 1,
};

static RUNTIME: LazyLock<Arc<Runtime>> =
    LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());

/// The real thing and its model, side by side.
struct Pair {
    game: RandomGame,
    dice: Dice,
    state: State,
    /// Each with the tables as its transaction left them.
    events: Vec<(TableId, Row, State)>,
    world: World,
    out: Output,
    seen: BTreeSet<String>,
    /// Moves are made in these, since `connect` may turn away a call that has no session.
    sessions: BTreeMap<Identity, SessionId>,
}

/// A live query, and its rows by key as a client would hold them.
struct View {
    watch: Watch,
    feed: FeedId,
    table: TableId,
    /// Set if it names columns or totals.
    result: Option<Arc<Table>>,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

#[test]
fn every_design_does_what_its_model_says() {
    let random = Random::default();
    let mut seen = BTreeSet::new();

    for design in 0..DESIGNS {
        let mut pair = Pair::new(random.game(design), Dice::new(design as u64));
        for module in pair.game.modules() {
            pair.publish(module);
            (0..4).for_each(|_| pair.play_with_new_views());
        }
        seen.append(&mut pair.seen);
    }

    let outcomes = [
        "Ok",
        "Error",
        "Panic",
        "OutOfBudget",
        "TooDeep",
        "OutOfMemory",
        "Trap",
    ];
    let changes = ["put", "patch", "remove", "event", "joined"];
    assert_eq!(
        seen,
        outcomes
            .iter()
            .chain(&changes)
            .map(|&it| it.into())
            .collect()
    );
}

#[test]
fn no_change_of_view_has_more_comparisons_than_a_player_is_allowed() {
    let (random, viewer) = (Random::default(), PEOPLE[1]);

    for design in 0..DESIGNS {
        let mut pair = Pair::new(random.game(design), Dice::new(design as u64));
        pair.publish(pair.game.modules().remove(0));
        let catalog = Catalog::new(pair.state.schema().clone()).unwrap();
        for _ in 0..100 {
            let (mut feeds, mut comparisons) = (Feeds::default(), 0);
            for watch in (pair.game).choose_watches(40, &pair.state, viewer, &mut pair.dice) {
                let feed = feeds.open(catalog.live(&watch.sql, viewer).unwrap());
                comparisons += feeds.unindexed_comparisons(feed.unwrap());
                assert!(comparisons <= MAX_UNINDEXED_COMPARISONS, "{}", watch.sql);
            }
        }
    }
}

impl Pair {
    fn new(game: RandomGame, dice: Dice) -> Self {
        Self {
            game,
            dice,
            state: State::default(),
            events: Vec::new(),
            world: World::new(RUNTIME.clone()),
            out: Output::default(),
            seen: BTreeSet::new(),
            sessions: BTreeMap::new(),
        }
    }

    fn publish(&mut self, module: Bytes) {
        let is_first = !self.world.is_published();
        let action = Action::Publish {
            module,
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        };
        self.ask(Identity::OWNER, action).unwrap();
        let (upgrade, budget_us) = (self.world.position(), 5);
        while self.world.candidate().is_some() {
            self.apply(Input::Upgrade { upgrade, budget_us });
        }
        self.state = self.state.migrate(self.world.tables().schema().clone());

        if is_first {
            self.predict(Trigger::Init, Identity::OWNER, &[]).unwrap();
            PEOPLE
                .into_iter()
                .for_each(|identity| self.connect(identity));
        }
    }

    fn connect(&mut self, identity: Identity) {
        self.apply(Input::Attach(Box::new(Attach {
            origin: ORIGIN,
            identity,
            claim: Claim::Open { nonce: 0 },
            attachment: 1,
        })));
        (self.sessions).insert(identity, SessionId(self.world.position().0));
        if self.state.schema().reducer_for(Trigger::Connect).is_some() {
            self.predict(Trigger::Connect, identity, &[]).unwrap();
        }
    }

    fn play_with_new_views(&mut self) {
        let catalog = Catalog::new(self.state.schema().clone()).unwrap();
        let mut feeds = Feeds::default();
        let views = (0..12).filter_map(|_| self.open_view(&catalog, &mut feeds));
        let mut views: Vec<_> = views.collect();

        for _ in 0..20 {
            self.out.clear();
            self.events.clear();
            (0..self.dice.within(1..=3)).for_each(|_| self.make_move());

            let events = self.out.events.iter().map(|it| reprise_query::Event {
                table: it.table,
                row: &it.row,
                changes_before: it.changes_before,
            });
            let changes = feeds.advance(self.world.tables(), &self.out.changes, events);
            for view in &mut views {
                let operations = changes.iter().find(|(feed, _)| *feed == view.feed);
                self.follow(view, operations.map_or(&[], |(_, it)| it));
            }
            self.check_tables();
            self.check_question(&catalog);
        }
    }

    fn make_move(&mut self) {
        let caller = *self.dice.pick(&PEOPLE);
        let chosen = self.game.choose_move(&self.state, caller, &mut self.dice);
        let program = module::program(&chosen.arguments);
        let invocation = Invocation {
            reducer: chosen.reducer,
            arguments: pack_all(&[Type::Bytes, Type::Bytes], &chosen.arguments).into(),
        };

        let acknowledged = Sequence(self.world.position().0);
        self.apply(Input::Call(Call {
            session: self.sessions[&caller],
            sequence: Sequence(acknowledged.0 + 1),
            after: acknowledged,
            acknowledged,
            invocation: Some(invocation),
        }));
        let result = self.outcome();
        let predicted = self.predict(Trigger::Anyone, caller, &chosen.arguments);

        assert_eq!(result, predicted, "{program:?}");
        (self.seen).insert(result.map_or_else(|kind| format!("{kind:?}"), |_| "Ok".into()));
    }

    fn predict(
        &mut self,
        trigger: Trigger,
        caller: Identity,
        arguments: &[Value],
    ) -> Result<Bytes, FailureKind> {
        let schema = self.state.schema();
        let reducer = schema.reducer(schema.reducer_for(trigger).unwrap());
        let mut transaction = Transaction {
            session: None,
            sequence: None,
            endings: Vec::new(),
            is_trial: false,
            state: self.state.clone(),
            events: Vec::new(),
            caller,
            time: NOW,
            seed: [0; 16],
            position: self.world.position(),
            revision: self.world.revision(),
        };
        let value = self.game.run(&mut transaction, reducer, arguments)?;
        self.state = transaction.state;
        let events = transaction.events.into_iter();
        (self.events).extend(events.map(|(table, row)| (table, row, self.state.clone())));
        Ok(pack_all([&Type::Bytes], &[value]).into())
    }

    fn ask(&mut self, caller: Identity, action: Action) -> Result<Bytes, FailureKind> {
        self.apply(Input::Keyed(Box::new(Keyed {
            origin: ORIGIN,
            caller,
            key: self.world.position().0.into(),
            action,
        })));
        self.outcome()
    }

    fn outcome(&mut self) -> Result<Bytes, FailureKind> {
        match self.out.notices.pop().unwrap().body {
            NoticeBody::Answered(Answer::Ran(outcome))
            | NoticeBody::Reply {
                answer: Answer::Ran(outcome),
                ..
            } => outcome.result.map_err(|it| it.kind),
            body => panic!("it did not run: {body:?}"),
        }
    }

    fn apply(&mut self, input: Input) {
        let batch = Batch::new(NOW, [0; 16], vec![input]);
        self.world.apply(&batch, &mut self.out).unwrap();
    }

    fn check_tables(&self) {
        for table in (0..self.state.schema().tables.len() as u16).map(TableId) {
            let expected = self
                .state
                .rows(table)
                .iter()
                .map(|row| self.state.pack(table, row));
            assert!(
                expected.eq(self.world.tables().rows(table)),
                "table {table}"
            );
        }
    }

    fn check_question(&mut self, catalog: &Catalog) {
        let viewer = *self.dice.pick(&PEOPLE);
        let Some(question) = self
            .game
            .choose_question(&self.state, viewer, &mut self.dice)
        else {
            return;
        };
        let sql = &question.sql;
        let query = catalog
            .query(sql, viewer)
            .unwrap_or_else(|it| panic!("{sql}: {it}"));

        let mut rows = query.run(self.world.tables(), Budget::UNLIMITED).unwrap();
        let pack = |row: &_| pack_all(query.columns().iter().map(|it| &it.ty), row).into();
        let expected = (question.answer)(&self.state);
        let mut expected: Vec<Bytes> = expected.iter().map(|row| pack(&**row)).collect();
        if !question.is_ordered {
            rows.sort();
            expected.sort();
        }
        assert_eq!(rows, expected, "{sql}");
    }

    fn open_view(&mut self, catalog: &Catalog, feeds: &mut Feeds) -> Option<View> {
        let viewer = *self.dice.pick(&PEOPLE);
        let watch = self
            .game
            .choose_watch(&self.state, viewer, &mut self.dice)?;
        let sql = &watch.sql;
        let query = catalog
            .live(sql, viewer)
            .unwrap_or_else(|it| panic!("{sql}: {it}"));

        let mut budget = Budget::UNLIMITED;
        let loaded = query.load(self.world.tables(), &mut budget).unwrap();
        let mut view = View {
            watch,
            table: query.table(),
            result: query.result().cloned(),
            feed: feeds.open(query).unwrap(),
            rows: BTreeMap::new(),
        };
        self.events.clear();
        self.follow(&mut view, &loaded);
        Some(view)
    }

    /// Applies operations to a view, and checks it against the model.
    fn follow(&mut self, view: &mut View, operations: &[u8]) {
        let result = view.result.clone();
        let table = (result.as_deref()).unwrap_or(self.state.schema().table(view.table));
        let mut events = Vec::new();
        for operation in delta::operations(&reprise_query::unstamped(operations)) {
            let kind = view.apply(table, operation.unwrap(), &mut events);
            self.seen.insert(kind.into());
            (self.seen).extend(view.watch.sql.contains("JOIN").then(|| "joined".into()));
        }

        let wanted = |(table, row, state): &(TableId, Row, State)| {
            (*table == view.table && (view.watch.wants)(state, row))
                .then(|| state.pack(*table, row))
        };
        let sent: Vec<_> = self.events.iter().filter_map(wanted).collect();
        assert_eq!(events, sent, "{}", view.watch.sql);

        let mut held = Vec::from_iter(view.rows.values().cloned());
        held.sort_unstable();
        assert_eq!(
            held,
            view.watch.rows(&self.state, view.table),
            "{}",
            view.watch.sql
        );
    }
}

impl View {
    fn apply(
        &mut self,
        table: &Table,
        operation: Operation,
        events: &mut Vec<Vec<u8>>,
    ) -> &'static str {
        match operation {
            Operation::Put(row) => {
                let mut key = Vec::new();
                table.write_key(&mut key, IndexId::PRIMARY, row);
                self.rows.insert(key, row.into());
                "put"
            }
            Operation::Patch { key, mask, values } => {
                let row = self
                    .rows
                    .get_mut(key)
                    .expect("a patch is for a row in the view");
                let before = std::mem::take(row);
                delta::patch(row, &table.columns, &before, mask, values).unwrap();
                "patch"
            }
            Operation::Remove(key) => {
                self.rows.remove(key);
                "remove"
            }
            Operation::Event(event) => {
                events.push(event.into());
                "event"
            }
        }
    }
}
