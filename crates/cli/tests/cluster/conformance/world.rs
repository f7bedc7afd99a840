//! Written by `reprise generate`. Do not edit.

#![allow(dead_code, missing_docs, non_camel_case_types, unreachable_pub, clippy::all, clippy::pedantic)]
#![cfg_attr(rustfmt, rustfmt_skip)]

use reprise_client::{typed, types};

/// Start with `World::connect(config, name).await`.
pub type World = typed::World<Tables>;

#[derive(Default)]
pub struct Tables {
    pub from: FromTable,
    pub label: LabelTable,
    pub piece: PieceTable,
    pub sample: SampleTable,
    pub slot: SlotTable,
    pub tables: TablesTable,
    pub tally: TallyTable,
    pub tier_11: Tier11Table,
    pub tier_1_1: Tier11Table_,
    pub world: WorldTable,
}

impl typed::Bindings for Tables {
    type Reducers = Reducers;

    const EXPECTED: reprise_client::Expected = reprise_client::Expected {
        tables: &[
            <Origin as typed::Row>::SHAPE,
            <Label as typed::Row>::SHAPE,
            <Piece as typed::Row>::SHAPE,
            <Sample as typed::Row>::SHAPE,
            <Slot as typed::Row>::SHAPE,
            <Tables_ as typed::Row>::SHAPE,
            <Tally as typed::Row>::SHAPE,
            <HighTier as typed::Row>::SHAPE,
            <LowTier as typed::Row>::SHAPE,
            <World_ as typed::Row>::SHAPE,
            <Packing as typed::Row>::SHAPE,
            <Tick as typed::Row>::SHAPE,
        ],
        reducers: &[
            ("bump", "{} -> u64"),
            ("cast_12", "{constructor: option<u8>} -> u8"),
            ("cast_1_2", "{await: u8} -> u8"),
            ("dig", "{} -> {0: {finds: list<{weight: u16}>, bait: list<{weight: u16}>}, 1: u8}"),
            ("fish", "{} -> {0: {finds: list<{weight: u16}>, bait: list<{weight: u16}>}, 1: u8}"),
            ("haggle", "{offer: u32} -> {}"),
            ("place", "{tag: u32, zone: u32, worth: i64} -> {}"),
            ("reducers", "{new: option<(Value: u8 | Packing: {task: option<{}>} | WorldValue | ..)>, client: list<u8>, in} -> option<(Value: u8 | Packing: {task: option<{}>} | WorldValue | ..)>"),
            ("store", "{id: u32, sample: {id: u32, class: bool, byte: u8, short: u16, long: u64, tiny: i8, small: i16, int: i32, large: i64, float: f32, double: f64, type: string, blob: bytes, sample: identity, time: timestamp, span: duration, maybe: option<u32>, note: option<string>, mood: (Calm | Wild | ..), figure: (Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..), pair: {0: u8, 1: option<(Calm | Wild | ..)>}, grid: list<list<option<(Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..)>>>}} -> {id: u32, class: bool, byte: u8, short: u16, long: u64, tiny: i8, small: i16, int: i32, large: i64, float: f32, double: f64, type: string, blob: bytes, sample: identity, time: timestamp, span: duration, maybe: option<u32>, note: option<string>, mood: (Calm | Wild | ..), figure: (Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..), pair: {0: u8, 1: option<(Calm | Wild | ..)>}, grid: list<list<option<(Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..)>>>}"),
            ("stumble", "{excuse: string} -> {}"),
        ],
    };

    fn follow(&mut self, update: &mut typed::Update<'_>) {
        update.write_to(&mut self.from.0);
        update.write_to(&mut self.label.0);
        update.write_to(&mut self.piece.0);
        update.write_to(&mut self.sample.0);
        update.write_to(&mut self.slot.0);
        update.write_to(&mut self.tables.0);
        update.write_to(&mut self.tally.0);
        update.write_to(&mut self.tier_11.0);
        update.write_to(&mut self.tier_1_1.0);
        update.write_to(&mut self.world.0);
        update.note_events::<Packing>();
        update.note_events::<Tick>();
    }
}

#[derive(Clone)]
pub struct Reducers(typed::Caller);

impl std::convert::From<typed::Caller> for Reducers {
    fn from(caller: typed::Caller) -> Self {
        Self(caller)
    }
}

impl Reducers {
    pub fn bump(&self) -> typed::Call<u64> {
        self.0.call("bump", &[])
    }

    pub fn cast_12(&self, constructor: Option<u8>) -> typed::Call<u8> {
        self.0.call("cast_12", &[&constructor])
    }

    pub fn cast_1_2(&self, r#await: u8) -> typed::Call<u8> {
        self.0.call("cast_1_2", &[&r#await])
    }

    pub fn dig(&self) -> typed::Call<DigResult> {
        self.0.call("dig", &[])
    }

    pub fn fish(&self) -> typed::Call<FishResult> {
        self.0.call("fish", &[])
    }

    pub fn haggle(&self, offer: u32) -> typed::Call<()> {
        self.0.call("haggle", &[&offer])
    }

    pub fn place(&self, tag: u32, zone: u32, worth: i64) -> typed::Call<()> {
        self.0.call("place", &[&tag, &zone, &worth])
    }

    pub fn reducers(&self, new: Option<Choice>, client: Vec<u8>, r#in: ()) -> typed::Call<Option<Choice>> {
        self.0.call("reducers", &[&new, &client, &r#in])
    }

    pub fn store(&self, id: u32, sample: Sample) -> typed::Call<Sample> {
        self.0.call("store", &[&id, &sample])
    }

    pub fn stumble(&self, excuse: String) -> typed::Call<()> {
        self.0.call("stumble", &[&excuse])
    }
}

#[derive(Default)]
pub struct FromTable(typed::Table<Origin>);

impl std::ops::Deref for FromTable {
    type Target = typed::Table<Origin>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl FromTable {
    pub fn get(&self, row: u8) -> Option<&Origin> {
        self.0.matching(0, typed::key(&[&row])).next()
    }
}

#[derive(Default)]
pub struct LabelTable(typed::Table<Label>);

impl std::ops::Deref for LabelTable {
    type Target = typed::Table<Label>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl LabelTable {
    pub fn get(&self, tag: u32) -> Option<&Label> {
        self.0.matching(0, typed::key(&[&tag])).next()
    }
}

#[derive(Default)]
pub struct PieceTable(typed::Table<Piece>);

impl std::ops::Deref for PieceTable {
    type Target = typed::Table<Piece>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl PieceTable {
    pub fn get(&self, name: String, slot: Option<i16>) -> Option<&Piece> {
        self.0.matching(0, typed::key(&[&name, &slot])).next()
    }

    pub fn by_tag(&self, tag: u32) -> Option<&Piece> {
        self.0.matching(1, typed::key(&[&tag])).next()
    }

    pub fn by_zone(&self, zone: u32) -> impl std::iter::Iterator<Item = &Piece> {
        self.0.matching(2, typed::key(&[&zone]))
    }
}

#[derive(Default)]
pub struct SampleTable(typed::Table<Sample>);

impl std::ops::Deref for SampleTable {
    type Target = typed::Table<Sample>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl SampleTable {
    pub fn get(&self, id: u32) -> Option<&Sample> {
        self.0.matching(0, typed::key(&[&id])).next()
    }
}

#[derive(Default)]
pub struct SlotTable(typed::Table<Slot>);

impl std::ops::Deref for SlotTable {
    type Target = typed::Table<Slot>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl SlotTable {
    pub fn get(&self, proto: u32) -> Option<&Slot> {
        self.0.matching(0, typed::key(&[&proto])).next()
    }
}

#[derive(Default)]
pub struct TablesTable(typed::Table<Tables_>);

impl std::ops::Deref for TablesTable {
    type Target = typed::Table<Tables_>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl TablesTable {
    pub fn get(&self, default: u8) -> Option<&Tables_> {
        self.0.matching(0, typed::key(&[&default])).next()
    }
}

#[derive(Default)]
pub struct TallyTable(typed::Table<Tally>);

impl std::ops::Deref for TallyTable {
    type Target = typed::Table<Tally>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl TallyTable {
    pub fn get(&self, owner: types::Identity) -> Option<&Tally> {
        self.0.matching(0, typed::key(&[&owner])).next()
    }
}

#[derive(Default)]
pub struct Tier11Table(typed::Table<HighTier>);

impl std::ops::Deref for Tier11Table {
    type Target = typed::Table<HighTier>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Tier11Table {
    pub fn get(&self, id: u8) -> Option<&HighTier> {
        self.0.matching(0, typed::key(&[&id])).next()
    }
}

#[derive(Default)]
pub struct Tier11Table_(typed::Table<LowTier>);

impl std::ops::Deref for Tier11Table_ {
    type Target = typed::Table<LowTier>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Tier11Table_ {
    pub fn get(&self, id: u8) -> Option<&LowTier> {
        self.0.matching(0, typed::key(&[&id])).next()
    }

    pub fn by_slot_1(&self, slot_1: u8) -> impl std::iter::Iterator<Item = &LowTier> {
        self.0.matching(1, typed::key(&[&slot_1]))
    }

    pub fn by_slot1(&self, slot1: u8) -> impl std::iter::Iterator<Item = &LowTier> {
        self.0.matching(2, typed::key(&[&slot1]))
    }
}

#[derive(Default)]
pub struct WorldTable(typed::Table<World_>);

impl std::ops::Deref for WorldTable {
    type Target = typed::Table<World_>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl WorldTable {
    pub fn get(&self, world: u32) -> Option<&World_> {
        self.0.matching(0, typed::key(&[&world])).next()
    }

    pub fn by_class(&self, function: u32, params: u32) -> impl std::iter::Iterator<Item = &World_> {
        self.0.matching(1, typed::key(&[&function, &params]))
    }
}

impl typed::Row for Origin {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "from",
        key: &["row"],
        columns: &[
            ("row", "u8"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.row]),
    ];
}

impl Origin {
    pub const ROW: typed::Column<Self, u8> = typed::Column::new("row");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Label {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "label",
        key: &["tag"],
        columns: &[
            ("tag", "u32"),
            ("text", "string"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.tag]),
    ];
}

impl Label {
    pub const TAG: typed::Column<Self, u32> = typed::Column::new("tag");
    pub const TEXT: typed::Column<Self, String> = typed::Column::new("text");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Piece {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "piece",
        key: &["name", "slot"],
        columns: &[
            ("name", "string"),
            ("slot", "option<i16>"),
            ("tag", "u32"),
            ("zone", "u32"),
            ("worth", "i64"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.name, &row.slot]),
        |row| typed::key(&[&row.tag]),
        |row| typed::key(&[&row.zone]),
    ];
}

impl Piece {
    pub const NAME: typed::Column<Self, String> = typed::Column::new("name");
    pub const SLOT: typed::Column<Self, Option<i16>> = typed::Column::new("slot");
    pub const TAG: typed::Column<Self, u32> = typed::Column::new("tag");
    pub const ZONE: typed::Column<Self, u32> = typed::Column::new("zone");
    pub const WORTH: typed::Column<Self, i64> = typed::Column::new("worth");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Sample {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "sample",
        key: &["id"],
        columns: &[
            ("id", "u32"),
            ("class", "bool"),
            ("byte", "u8"),
            ("short", "u16"),
            ("long", "u64"),
            ("tiny", "i8"),
            ("small", "i16"),
            ("int", "i32"),
            ("large", "i64"),
            ("float", "f32"),
            ("double", "f64"),
            ("type", "string"),
            ("blob", "bytes"),
            ("sample", "identity"),
            ("time", "timestamp"),
            ("span", "duration"),
            ("maybe", "option<u32>"),
            ("note", "option<string>"),
            ("mood", "(Calm | Wild | ..)"),
            ("figure", "(Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..)"),
            ("pair", "{0: u8, 1: option<(Calm | Wild | ..)>}"),
            ("grid", "list<list<option<(Nothing | Circle: u32 | Path: list<{x: f32, y: f32}> | ..)>>>"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.id]),
    ];
}

impl Sample {
    pub const ID: typed::Column<Self, u32> = typed::Column::new("id");
    pub const CLASS: typed::Column<Self, bool> = typed::Column::new("class");
    pub const BYTE: typed::Column<Self, u8> = typed::Column::new("byte");
    pub const SHORT: typed::Column<Self, u16> = typed::Column::new("short");
    pub const LONG: typed::Column<Self, u64> = typed::Column::new("long");
    pub const TINY: typed::Column<Self, i8> = typed::Column::new("tiny");
    pub const SMALL: typed::Column<Self, i16> = typed::Column::new("small");
    pub const INT: typed::Column<Self, i32> = typed::Column::new("int");
    pub const LARGE: typed::Column<Self, i64> = typed::Column::new("large");
    pub const FLOAT: typed::Column<Self, f32> = typed::Column::new("float");
    pub const DOUBLE: typed::Column<Self, f64> = typed::Column::new("double");
    pub const TYPE: typed::Column<Self, String> = typed::Column::new("type");
    pub const BLOB: typed::Column<Self, types::Blob> = typed::Column::new("blob");
    pub const SAMPLE: typed::Column<Self, types::Identity> = typed::Column::new("sample");
    pub const TIME: typed::Column<Self, types::Timestamp> = typed::Column::new("time");
    pub const SPAN: typed::Column<Self, std::time::Duration> = typed::Column::new("span");
    pub const MAYBE: typed::Column<Self, Option<u32>> = typed::Column::new("maybe");
    pub const NOTE: typed::Column<Self, Option<String>> = typed::Column::new("note");
    pub const MOOD: typed::Column<Self, Mood> = typed::Column::new("mood");
    pub const FIGURE: typed::Column<Self, Figure> = typed::Column::new("figure");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Slot {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "slot",
        key: &["__proto__"],
        columns: &[
            ("__proto__", "u32"),
            ("slot_columns", "(Value: u32 | Payload: u32 | ..)"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.proto]),
    ];
}

impl Slot {
    pub const PROTO: typed::Column<Self, u32> = typed::Column::new("__proto__");
    pub const SLOT_COLUMNS: typed::Column<Self, Cargo> = typed::Column::new("slot_columns");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Tables_ {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "tables",
        key: &["default"],
        columns: &[
            ("default", "u8"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.default]),
    ];
}

impl Tables_ {
    pub const DEFAULT: typed::Column<Self, u8> = typed::Column::new("default");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Tally {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "tally",
        key: &["owner"],
        columns: &[
            ("owner", "identity"),
            ("count", "u64"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.owner]),
    ];
}

impl Tally {
    pub const OWNER: typed::Column<Self, types::Identity> = typed::Column::new("owner");
    pub const COUNT: typed::Column<Self, u64> = typed::Column::new("count");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for HighTier {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "tier_11",
        key: &["id"],
        columns: &[
            ("id", "u8"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.id]),
    ];
}

impl HighTier {
    pub const ID: typed::Column<Self, u8> = typed::Column::new("id");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for LowTier {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "tier_1_1",
        key: &["id"],
        columns: &[
            ("id", "u8"),
            ("slot_1", "u8"),
            ("slot1", "u8"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.id]),
        |row| typed::key(&[&row.slot_1]),
        |row| typed::key(&[&row.slot1]),
    ];
}

impl LowTier {
    pub const ID: typed::Column<Self, u8> = typed::Column::new("id");
    pub const SLOT_1: typed::Column<Self, u8> = typed::Column::new("slot_1");
    pub const SLOT1: typed::Column<Self, u8> = typed::Column::new("slot1");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for World_ {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "world",
        key: &["world"],
        columns: &[
            ("world", "u32"),
            ("function", "u32"),
            ("params", "u32"),
            ("to_string", "u32"),
            ("keys", "u32"),
            ("value", "(Value: u8 | Packing: {task: option<{}>} | WorldValue | ..)"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
        |row| typed::key(&[&row.world]),
        |row| typed::key(&[&row.function, &row.params]),
    ];
}

impl World_ {
    pub const WORLD: typed::Column<Self, u32> = typed::Column::new("world");
    pub const FUNCTION: typed::Column<Self, u32> = typed::Column::new("function");
    pub const PARAMS: typed::Column<Self, u32> = typed::Column::new("params");
    pub const TO_STRING: typed::Column<Self, u32> = typed::Column::new("to_string");
    pub const KEYS: typed::Column<Self, u32> = typed::Column::new("keys");
    pub const VALUE: typed::Column<Self, Choice> = typed::Column::new("value");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Packing {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "packing",
        key: &[],
        columns: &[
            ("task", "option<{}>"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
    ];
}

impl Packing {

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

impl typed::Row for Tick {
    const SHAPE: reprise_client::Shape = reprise_client::Shape {
        table: "tick",
        key: &[],
        columns: &[
            ("owner", "identity"),
            ("count", "u64"),
        ],
    };

    const KEYS: &[fn(&Self) -> Vec<u8>] = &[
    ];
}

impl Tick {
    pub const OWNER: typed::Column<Self, types::Identity> = typed::Column::new("owner");
    pub const COUNT: typed::Column<Self, u64> = typed::Column::new("count");

    pub fn all() -> typed::Query<Self> {
        typed::Query::default()
    }
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Origin {
    pub row: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Label {
    pub tag: u32,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Packing {
    pub task: Option<()>,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Piece {
    pub name: String,
    pub slot: Option<i16>,
    pub tag: u32,
    pub zone: u32,
    pub worth: i64,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Sample {
    pub id: u32,
    pub class: bool,
    pub byte: u8,
    pub short: u16,
    pub long: u64,
    pub tiny: i8,
    pub small: i16,
    pub int: i32,
    pub large: i64,
    pub float: f32,
    pub double: f64,
    pub r#type: String,
    pub blob: types::Blob,
    pub sample: types::Identity,
    pub time: types::Timestamp,
    pub span: std::time::Duration,
    pub maybe: Option<u32>,
    pub note: Option<String>,
    pub mood: Mood,
    pub figure: Figure,
    pub pair: SamplePair,
    pub grid: Vec<Vec<Option<Figure>>>,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Slot {
    pub proto: u32,
    pub slot_columns: Cargo,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Tables_ {
    pub default: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Tally {
    pub owner: types::Identity,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Tick {
    pub owner: types::Identity,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct HighTier {
    pub id: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct LowTier {
    pub id: u8,
    pub slot_1: u8,
    pub slot1: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct World_ {
    pub world: u32,
    pub function: u32,
    pub params: u32,
    pub to_string: u32,
    pub keys: u32,
    pub value: Choice,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Point {
    pub x: f32,
    pub y: f32,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct SamplePair {
    pub item_0: u8,
    pub item_1: Option<Mood>,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct DigResult {
    pub item_0: Haul,
    pub item_1: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Haul {
    pub finds: Vec<Find>,
    pub bait: Vec<Bait>,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Find {
    pub weight: u16,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct Bait {
    pub weight: u16,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct FishResult {
    pub item_0: Haul,
    pub item_1: u8,
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub struct BidErrorOutbid {
    pub by: u64,
    pub rival: String,
}

#[derive(Clone, Copy, Eq, Hash, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum Mood {
    Calm,
    Wild,
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for Mood {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::Calm => "Calm",
            Self::Wild => "Wild",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum Figure {
    Nothing,
    Circle(u32),
    Path(Vec<Point>),
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for Figure {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::Nothing => "Nothing",
            Self::Circle(_) => "Circle",
            Self::Path(_) => "Path",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }

    fn has_payload(&self) -> bool {
        matches!(self, Self::Circle(_) | Self::Path(_))
    }
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum Cargo {
    Value(u32),
    Payload(u32),
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for Cargo {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::Value(_) => "Value",
            Self::Payload(_) => "Payload",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }

    fn has_payload(&self) -> bool {
        matches!(self, Self::Value(_) | Self::Payload(_))
    }
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum Choice {
    Value(u8),
    Packing(Packing),
    WorldValue,
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for Choice {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::Value(_) => "Value",
            Self::Packing(_) => "Packing",
            Self::WorldValue => "WorldValue",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }

    fn has_payload(&self) -> bool {
        matches!(self, Self::Value(_) | Self::Packing(_))
    }
}

#[derive(Clone, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum BidError {
    Closed,
    Outbid(BidErrorOutbid),
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for BidError {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::Closed => "Closed",
            Self::Outbid(_) => "Outbid",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }

    fn has_payload(&self) -> bool {
        matches!(self, Self::Outbid(_))
    }
}

#[derive(Clone, Copy, Eq, Hash, Debug, PartialEq, typed::Data)]
#[data(crate = types)]
pub enum ShopError {
    SoldOut,
    TooPoor,
    /// The number of a variant that the module has gained since this file was written.
    #[data(other)]
    Unrecognized(u8),
}

impl typed::Literal for ShopError {
    fn sql(&self) -> String {
        typed::Literal::sql(match self {
            Self::SoldOut => "SoldOut",
            Self::TooPoor => "TooPoor",
            Self::Unrecognized(_) => "an unrecognized variant",
        })
    }
}

impl BidError {
    /// The variant with which a reducer failed, if it is one of these.
    pub fn of(error: &typed::CallError) -> Option<Self> {
        None
            .or_else(|| error.refusal("BidError.Closed").map(|()| Self::Closed))
            .or_else(|| error.refusal("BidError.Outbid").map(Self::Outbid))
    }
}

impl ShopError {
    /// The variant with which a reducer failed, if it is one of these.
    pub fn of(error: &typed::CallError) -> Option<Self> {
        None
            .or_else(|| error.refusal("ShopError.SoldOut").map(|()| Self::SoldOut))
            .or_else(|| error.refusal("ShopError.TooPoor").map(|()| Self::TooPoor))
    }
}
