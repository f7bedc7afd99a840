//! The directory's tables, and the names and parameters of its reducers.
//!
//! Old logs name these, so none may change. New ones go at the end: see [`growth`](super::growth).

use std::sync::{Arc, LazyLock};

use reprise_types::input::Invocation;
use reprise_types::{
    Data, Field, Identity, Index, IndexId, NodeId, Reducer, ReducerId, Schema, Table, TableId,
    TableKind, Trigger, Type, Visibility,
};

use super::restores::{
    EndedMatch, Fence, Filling, Heard, KeptReceipts, Life, Line, PendingName, StagedPart, Summary,
};
use super::{
    Burden, ClosedWorld, CopyRow, Deletion, DeletionRun, Departure, FinalReceipts, Match, Newcomer,
    NodeLife, NodeRow, Overhead, Placement, Predecessor, Retiree, Seating, Sighting, Template,
    Weight, WorldRow,
};

pub(super) const WORLDS: TableId = TableId(0);
pub(super) const NODES: TableId = TableId(1);
pub(super) const COPIES: TableId = TableId(2);
pub(super) const PLACEMENTS: TableId = TableId(3);
pub(super) const BURDENS: TableId = TableId(4);
pub(super) const TOKENS: TableId = TableId(5);
pub(super) const QUOTAS: TableId = TableId(6);
pub(super) const DELETIONS: TableId = TableId(7);
pub(super) const PREDECESSORS: TableId = TableId(8);
pub(super) const DEPARTURES: TableId = TableId(9);
pub(super) const RETIREES: TableId = TableId(10);
pub(super) const DELETION_RUNS: TableId = TableId(11);
pub(super) const OVERHEADS: TableId = TableId(12);
pub(super) const CLOSED_WORLDS: TableId = TableId(13);
pub(super) const TEMPLATES: TableId = TableId(14);
pub(super) const MATCHES: TableId = TableId(15);
pub(super) const FINAL_RECEIPTS: TableId = TableId(16);
pub(super) const OVERDUE_MATCHES: TableId = TableId(17);
pub(super) const MOVED_NODES: TableId = TableId(18);
pub(super) const INHERITED_BITS: TableId = TableId(19);
pub(super) const RESTORES: TableId = TableId(20);
pub(super) const LIVES: TableId = TableId(21);
pub(super) const LINES: TableId = TableId(22);
pub(super) const PENDING_NAMES: TableId = TableId(23);
pub(super) const HEARD: TableId = TableId(24);
pub(super) const KEPT_RECEIPTS: TableId = TableId(25);
pub(super) const STAGED_PARTS: TableId = TableId(26);
pub(super) const FENCES: TableId = TableId(27);
pub(super) const ENDED_MATCHES: TableId = TableId(28);
pub(super) const EXPIRED_MATCHES: TableId = TableId(29);
pub(super) const STEADY_TIME: TableId = TableId(30);
/// Of pending names.
pub(super) const PENDING_BY_LINE: IndexId = IndexId(1);
/// Of final receipts, kept receipts, lives and expired matches.
pub(super) const BY_AGE: IndexId = IndexId(1);
/// Of matches.
pub(super) const BY_TEMPLATE: IndexId = IndexId(1);
/// Of worlds, nodes and tokens.
pub(super) const BY_NAME: IndexId = IndexId(1);
/// Of copies.
pub(super) const BY_NODE: IndexId = IndexId(1);

/// The reducers, in the schema's order.
#[derive(Clone, Copy)]
pub(super) enum Rule {
    Found,
    Join,
    Sight,
    Drain,
    Retire,
    CreateWorld,
    DeleteWorld,
    Order,
    Seat,
    Weigh,
    AddCopy,
    MarkReady,
    RemoveCopy,
    IssueToken,
    RevokeToken,
    SetQuota,
    DeleteWorldAt,
    ClearDeparture,
    BeginEra,
    JoinAfter,
    RetireAndCall,
    CreateWorldFor,
    DeleteUnmovedWorld,
    NoteOverhead,
    ForceWorld,
    CreateClosedWorld,
    SetAccess,
    Readdress,
    SetTemplate,
    CreateMatch,
    AdoptMatch,
    DeleteWorldWith,
    SetOverdue,
    NoteMove,
    DeleteWorldLeaving,
    StagePart,
    CommitRecord,
    Fill,
    DeletePending,
    Fence,
    RenewFences,
    LiftFences,
    LapseFences,
    NoteFiled,
    ExpireMatches,
    AddSteadyTime,
}

impl Rule {
    const ALL: [Self; 46] = [
        Self::Found,
        Self::Join,
        Self::Sight,
        Self::Drain,
        Self::Retire,
        Self::CreateWorld,
        Self::DeleteWorld,
        Self::Order,
        Self::Seat,
        Self::Weigh,
        Self::AddCopy,
        Self::MarkReady,
        Self::RemoveCopy,
        Self::IssueToken,
        Self::RevokeToken,
        Self::SetQuota,
        Self::DeleteWorldAt,
        Self::ClearDeparture,
        Self::BeginEra,
        Self::JoinAfter,
        Self::RetireAndCall,
        Self::CreateWorldFor,
        Self::DeleteUnmovedWorld,
        Self::NoteOverhead,
        Self::ForceWorld,
        Self::CreateClosedWorld,
        Self::SetAccess,
        Self::Readdress,
        Self::SetTemplate,
        Self::CreateMatch,
        Self::AdoptMatch,
        Self::DeleteWorldWith,
        Self::SetOverdue,
        Self::NoteMove,
        Self::DeleteWorldLeaving,
        Self::StagePart,
        Self::CommitRecord,
        Self::Fill,
        Self::DeletePending,
        Self::Fence,
        Self::RenewFences,
        Self::LiftFences,
        Self::LapseFences,
        Self::NoteFiled,
        Self::ExpireMatches,
        Self::AddSteadyTime,
    ];

    pub(super) fn of(reducer: ReducerId) -> Self {
        Self::ALL[usize::from(reducer.0)]
    }

    pub(super) fn call(self, arguments: &impl Data) -> Invocation {
        Invocation {
            reducer: self.describe().name,
            arguments: arguments.to_packed().into(),
        }
    }

    /// A rule that creates a world gives its id.
    fn returns(self) -> Type {
        use Rule::{CreateClosedWorld, CreateWorld, CreateWorldFor, ForceWorld};

        match self {
            CreateWorld
            | CreateWorldFor
            | ForceWorld
            | CreateClosedWorld
            | Self::CreateMatch
            | Self::Fill => Type::U64,
            _ => Type::UNIT,
        }
    }

    fn describe(self) -> Reducer {
        let (name, parameters) = self.signature();
        Reducer {
            name: name.into(),
            trigger: Trigger::Owner,
            parameters,
            returns: self.returns(),
            budget_us: None,
        }
    }

    fn signature(self) -> (&'static str, Vec<reprise_types::Field>) {
        let (world, node) = (field::<u64>("world"), field::<u64>("node"));
        let terms = field::<Option<Template>>("terms");
        let after = |rule: Self, more| [rule.describe().parameters, vec![more]].concat();
        let receipts = field::<reprise_types::Blob>("receipts");
        let testers = field::<Option<Vec<Identity>>>("testers");
        let is_forced = field::<bool>("is_forced");
        let founders = field::<Vec<(Newcomer, NodeLife)>>("founders");
        match self {
            Self::Found => ("found", vec![founders]),
            Self::Join => ("join", fields::<Newcomer>()),
            Self::Sight => ("sight", vec![node, field::<Sighting>("sighting")]),
            Self::Drain => ("drain", vec![node, field::<bool>("is_draining")]),
            Self::Retire => ("retire", vec![node]),
            Self::CreateWorld => {
                let nonce = field::<u64>("nonce");
                let token = field::<Option<u64>>("token");
                ("create_world", vec![field::<String>("name"), nonce, token])
            }
            Self::DeleteWorld => ("delete_world", vec![world]),
            Self::Order => {
                let goal = field::<Vec<NodeId>>("goal");
                ("order", vec![world, field::<u64>("order"), goal])
            }
            Self::Seat => ("seat", vec![world, field::<Seating>("seating")]),
            Self::Weigh => ("weigh", vec![world, field::<Weight>("weight")]),
            Self::AddCopy => ("add_copy", vec![world, node]),
            Self::MarkReady => ("mark_ready", vec![world, node]),
            Self::RemoveCopy => ("remove_copy", vec![world, node]),
            Self::IssueToken => ("issue_token", tokens().columns),
            Self::RevokeToken => ("revoke_token", vec![field::<u64>("id")]),
            Self::SetQuota => {
                let bytes = field::<Option<u64>>("bytes");
                ("set_quota", vec![field::<String>("world"), bytes])
            }
            Self::DeleteWorldAt => ("delete_world_at", vec![world, field::<u64>("position")]),
            Self::DeleteWorldWith => ("delete_world_with", after(Self::DeleteWorldAt, receipts)),
            Self::ClearDeparture => ("clear_departure", vec![world, field::<u64>("number")]),
            Self::BeginEra => ("begin_era", vec![field::<u32>("era")]),
            Self::JoinAfter => {
                let newcomer = field::<Newcomer>("newcomer");
                ("join_after", vec![newcomer, field::<u64>("retirements")])
            }
            Self::RetireAndCall => ("retire_and_call", vec![node]),
            Self::Readdress => ("readdress", vec![node, field::<String>("peer")]),
            Self::NoteMove => ("note_move", vec![node]),
            Self::AddSteadyTime => ("add_steady_time", crate::steady_time::parameters()),
            Self::NoteOverhead => ("note_overhead", vec![node, field::<u64>("bytes")]),
            Self::CreateWorldFor => {
                let mut parameters = Self::CreateWorld.describe().parameters;
                parameters.extend([field::<u64>("bytes"), field::<Vec<u64>>("lost_disks")]);
                ("create_world_for", parameters)
            }
            Self::ForceWorld => ("force_world", Self::CreateWorldFor.describe().parameters),
            Self::CreateClosedWorld => ("create_closed_world", after(Self::ForceWorld, is_forced)),
            Self::SetAccess => ("set_access", vec![world, testers]),
            Self::SetTemplate => ("set_template", vec![world, terms]),
            Self::AdoptMatch => ("adopt_match", fields::<Match>()),
            Self::SetOverdue => ("set_overdue", vec![world, field::<bool>("is_overdue")]),
            Self::CreateMatch => {
                let (key, creator) = (field::<String>("key"), field::<Identity>("creator"));
                let (nonce, lost) = (field::<u64>("nonce"), field::<Vec<u64>>("lost_disks"));
                ("create_match", vec![world, key, creator, nonce, lost])
            }
            Self::DeleteUnmovedWorld => {
                let (position, order) = (field::<u64>("position"), field::<u64>("order"));
                ("delete_unmoved_world", vec![world, position, order])
            }
            _ => self.signature_for_restores(),
        }
    }

    fn signature_for_restores(self) -> (&'static str, Vec<Field>) {
        let (world, restore) = (field::<u64>("world"), field::<u64>("restore"));
        match self {
            Self::DeleteWorldLeaving => {
                let receipts = field::<Option<reprise_types::Blob>>("receipts");
                let (position, heard) = (field::<u64>("position"), field::<Vec<Heard>>("heard"));
                (
                    "delete_world_leaving",
                    vec![world, position, receipts, heard],
                )
            }
            Self::StagePart => ("stage_part", fields::<StagedPart>()),
            Self::CommitRecord => {
                let (caller, parts) = (field::<Identity>("caller"), field::<u32>("parts"));
                ("commit_record", vec![restore, caller, parts])
            }
            Self::Fill => ("fill", fields::<Filling>()),
            Self::DeletePending => (
                "delete_pending",
                vec![field::<String>("name"), field::<u64>("line")],
            ),
            Self::Fence => ("fence", vec![world, restore]),
            Self::RenewFences => ("renew_fences", vec![restore]),
            Self::LiftFences => ("lift_fences", vec![restore]),
            Self::LapseFences => ("lapse_fences", Vec::new()),
            Self::NoteFiled => ("note_filed", vec![field::<u64>("through")]),
            Self::ExpireMatches => {
                let lives = field::<Vec<(u64, u64)>>("lives");
                ("expire_matches", vec![field::<u64>("due_through"), lives])
            }
            _ => unreachable!("the other rules are not for restores"),
        }
    }
}

/// The tables and reducers of the directory.
pub fn schema() -> Arc<Schema> {
    static SCHEMA: LazyLock<Arc<Schema>> = LazyLock::new(|| {
        let both_ways = vec![
            unique("world_and_node", &[0, 1]),
            unique("node_and_world", &[1, 0]),
        ];
        Arc::new(Schema {
            tables: [
                named::<WorldRow>("world"),
                named::<NodeRow>("node"),
                table::<CopyRow>("copy", both_ways),
                table::<Placement>("placement", vec![unique("world", &[0])]),
                table::<Burden>("burden", vec![unique("node", &[0])]),
                tokens(),
                quotas(),
                table::<Deletion>("deletion", vec![unique("world", &[0])]),
                table::<Predecessor>("predecessor", vec![unique("names", &[0])]),
                table::<Departure>("departure", vec![unique("world", &[0])]),
                table::<Retiree>("retiree", vec![unique("node", &[0])]),
                table::<DeletionRun>("deletion_run", vec![unique("last", &[0])]),
                table::<Overhead>("overhead", vec![unique("node", &[0])]),
                table::<ClosedWorld>("closed_world", vec![unique("world", &[0])]),
                table::<Template>("template", vec![unique("world", &[0])]),
                table::<Match>(
                    "match",
                    vec![unique("world", &[0]), unique("template", &[1, 2, 0])],
                ),
                table::<FinalReceipts>(
                    "final_receipts",
                    vec![unique("world", &[0]), unique("number", &[1])],
                ),
                Table {
                    columns: vec![field::<u64>("world")],
                    ..table::<()>("overdue_match", vec![unique("world", &[0])])
                },
                Table {
                    columns: vec![field::<u64>("node")],
                    ..table::<()>("moved_node", vec![unique("node", &[0])])
                },
                Table {
                    columns: vec![field::<String>("token"), field::<u64>("bits")],
                    ..table::<()>("inherited_bits", vec![unique("token", &[0])])
                },
            ]
            .into_iter()
            .chain(tables_for_restores())
            .chain([Table {
                columns: vec![field::<u64>("id"), Field::new("time", Type::Duration)],
                ..table::<()>("steady_time", vec![unique("id", &[0])])
            }])
            .collect(),
            reducers: Rule::ALL.map(Rule::describe).into(),
        })
    });
    Arc::clone(&SCHEMA)
}

fn tables_for_restores() -> [Table; 10] {
    // The number that orders the rows by age follows the columns of their type.
    let aged = |mut table: Table| {
        table
            .indexes
            .push(unique("age", &[table.columns.len() as u16, 0]));
        table.columns.push(field::<u64>("number"));
        table
    };
    [
        table::<Summary>("restores", vec![unique("id", &[0])]),
        aged(table::<Life>("life", vec![unique("nonce", &[0])])),
        table::<Line>("line", vec![unique("line", &[0])]),
        table::<PendingName>(
            "pending_name",
            vec![unique("name", &[0]), unique("line", &[1])],
        ),
        table::<Heard>("heard", vec![unique("world", &[0])]),
        aged(table::<KeptReceipts>(
            "kept_receipts",
            vec![unique("life", &[0])],
        )),
        table::<StagedPart>("staged_part", vec![unique("caller_and_index", &[0, 1])]),
        table::<Fence>("fence", vec![unique("world", &[0])]),
        table::<EndedMatch>("ended_match", vec![unique("number", &[0])]),
        aged(Table {
            columns: vec![field::<u64>("nonce")],
            ..table::<()>("expired_match", vec![unique("nonce", &[0])])
        }),
    ]
}

/// A table of things with an id, and then a name.
fn named<Row: Data>(name: &str) -> Table {
    Table {
        auto_increment: Some(0),
        ..table::<Row>(name, vec![unique("id", &[0]), unique("name", &[1])])
    }
}

fn tokens() -> Table {
    Table {
        columns: vec![
            field::<u64>("id"),
            field::<String>("name"),
            field::<Vec<String>>("worlds"),
            field::<bool>("may_write"),
            field::<u32>("ceiling_us"),
            field::<Option<u64>>("quota_bytes"),
            field::<u32>("max_worlds"),
        ],
        auto_increment: None,
        ..named::<()>("token")
    }
}

fn quotas() -> Table {
    Table {
        columns: vec![field::<String>("world"), field::<u64>("bytes")],
        ..table::<()>("quota", vec![unique("world", &[0])])
    }
}

fn table<Row: Data>(name: &str, indexes: Vec<Index>) -> Table {
    Table {
        name: name.into(),
        kind: TableKind::Rows,
        visibility: Visibility::Private,
        columns: fields::<Row>(),
        indexes,
        auto_increment: None,
    }
}

fn unique(name: &str, columns: &[u16]) -> Index {
    Index {
        name: name.into(),
        columns: columns.to_vec(),
        unique: true,
    }
}

fn field<T: Data>(name: &str) -> Field {
    Field::new(name, T::ty())
}

fn fields<Row: Data>() -> Vec<Field> {
    match Row::ty() {
        Type::Struct(fields) => fields,
        _ => unreachable!("a row is a struct"),
    }
}
