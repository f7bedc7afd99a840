//! The Rust client's player, which runs on a thread of the test's own.

use std::io::BufRead;
use std::sync::mpsc::Sender;
use std::time::Duration;

use reprise_client::typed::CallError;
use reprise_client::{Cache, Config, Event, Patience, RowChange, Verdict, ViewChange};
use reprise_types::{Blob, Data, Error, Identity, Timestamp};
use serde_json::json;
use tokio::sync::oneshot;

use super::world::{
    BidError, Figure, Label, Mood, Piece, Point, Sample, SamplePair, ShopError, Tally, Tick, World,
};

const TOTALS: &str = "SELECT COUNT(*) AS pieces, SUM(worth) AS worth FROM piece WHERE zone = 1";
const WORTHS: &str = "SELECT worth, slot, name FROM piece WHERE zone = 1";

/// What follows `error` in an answer.
struct Trouble(String);

type Answer = Result<Vec<String>, Trouble>;

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        Self(error.code.name().to_owned())
    }
}

impl From<CallError> for Trouble {
    fn from(error: CallError) -> Self {
        Self(match error {
            CallError::Failed(failure) => format!("failed {}", failure.message),
            CallError::Refused(error) => format!("refused {}", error.code.name()),
            CallError::Unknown(error) => format!("unknown {}", error.code.name()),
        })
    }
}

pub(super) fn play(commands: impl BufRead, say: Sender<String>) {
    // With this kind of runtime, tasks run in the order in which they are woken.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let worker = builder.enable_all().build().unwrap();
    let (runtime, (_playing, ended)) = (worker.handle().clone(), oneshot::channel::<()>());
    std::thread::spawn(move || worker.block_on(ended));
    let (mut player, mut authority, mut discover) = (None::<Player>, None, true);
    let (mut spare, mut timestamps) = (None, false);
    for line in commands.lines().map_while(Result::ok) {
        let answer = runtime.block_on(async {
            match (&line.split(' ').collect::<Vec<_>>()[..], &player) {
                (&["trust", file], _) => {
                    authority = Some(file.into());
                    Ok(Vec::new())
                }
                (&["confine"], _) => {
                    discover = false;
                    Ok(Vec::new())
                }
                (&["timed"], _) => {
                    timestamps = true;
                    Ok(Vec::new())
                }
                (&["spare", token], _) => {
                    spare = Some(token.to_owned());
                    Ok(Vec::new())
                }
                (&["seed"], _) => Ok(Vec::new()),
                (&["connect", urls, name, token, patience], _) => {
                    let mut config = config(urls, token, patience);
                    config.authority.clone_from(&authority);
                    (config.discover, config.timestamps) = (discover, timestamps);
                    if let Some(token) = spare.clone() {
                        config = config.refresh_token(move || token.clone());
                    }
                    let connected = Player::connect(config, name, say.clone()).await?;
                    player.insert(connected).credentials().await
                }
                (["clock"], Some(player)) => Ok(super::clock::read(player.world.clock())),
                (["glide", times @ ..], _) => Ok(super::clock::glide(times)),
                ([command, words @ ..], Some(player)) => player.obey(command, words).await,
                _ => panic!("cannot `{line}`"),
            }
        });
        _ = say.send(match answer {
            Ok(result) => [vec!["ok".to_owned()], result].concat().join(" "),
            Err(Trouble(trouble)) => format!("error {trouble}"),
        });
    }
}

fn config(urls: &str, token: &str, patience: &str) -> Config {
    let mut config = Config::new(urls.split(','));
    config.token = (token != "-").then(|| if token == "empty" { "" } else { token }.to_owned());
    if patience == "patient" {
        let long = Duration::from_secs(600);
        let [ping_after, leave_after, idle] = [long; 3];
        config.patience = Patience {
            ping_after,
            leave_after,
            idle,
        };
    }
    config
}

struct Player {
    world: World,
    say: Sender<String>,
}

impl Player {
    async fn connect(config: Config, name: &str, say: Sender<String>) -> Result<Self, Error> {
        let world = World::connect(config, name).await;
        let world = world.inspect_err(|it| _ = say.send(format!("unserved {}", it.message)))?;
        let [pieces, ticks, events] = [say.clone(), say.clone(), say.clone()];
        world.on::<Piece>(move |change, _| {
            _ = pieces.send(match change {
                RowChange::Insert(row) | RowChange::Event(row) => format!("insert {}", show(row)),
                RowChange::Update { before, after } => {
                    format!("update {} {}", show(before), show(after))
                }
                RowChange::Delete(row) => format!("delete {}", show(row)),
            });
        });
        world.on::<Tick>(move |change, _| {
            if let RowChange::Event(tick) = change {
                _ = ticks.send(format!("tick {}", tick.count));
            }
        });
        world.on_event(move |event, _| _ = report(event).map(|line| events.send(line)));
        Ok(Self { world, say })
    }

    async fn credentials(&self) -> Answer {
        let both = (self.world).read(|core| (core.identity(), core.token().map(str::to_owned)));
        let (identity, token) = both.await?;
        Ok(vec![identity.unwrap().to_string(), token.unwrap()])
    }

    async fn occupied(&self, limit: Option<u32>) -> Answer {
        let labels = Label::all().join(Piece::all(), Label::TAG, Piece::ZONE);
        let mut labels = labels.order_by(Label::TAG);
        if let Some(rows) = limit {
            labels = labels.limit(rows.into());
        }
        let found = self.world.fetch(labels).await?;
        Ok(found.into_iter().map(|it| it.text).collect())
    }

    async fn obey(&self, command: &str, words: &[&str]) -> Answer {
        let (world, number) = (&self.world, |place: usize| {
            words[place].parse::<u32>().unwrap()
        });
        let queries = || words.iter().map(|word| query(word));
        match command {
            "view" => _ = world.set_view(queries()).await?,
            "subscribe" => _ = world.subscribe(queries()).await?,
            "unsubscribe" => {
                let (add, remove) = (Vec::new(), queries().collect());
                world.change_view(ViewChange::Amend { add, remove }).await?;
            }
            "pieces" => return Ok(by_tag(world.tables().piece.iter())),
            "labels" => {
                let tables = world.tables();
                return Ok(tables.label.iter().map(|it| it.text.clone()).collect());
            }
            "look" => return Ok(self.look(number(0), number(1))),
            "place" => {
                (world
                    .reducers
                    .place(number(0), number(1), words[2].parse().unwrap()))
                .await?
            }
            "stumble" => world.reducers.stumble(words.join(" ")).await?,
            "bump" => self.bump(number(0), (words.len() > 1).then(|| number(1))),
            "fetch" => (0..number(0)).for_each(|_| self.fetch()),
            "invent" => _ = world.reducers.store(1, invention()).await?,
            "copy" => {
                let cached = self.sample(number(0));
                let sample = world.reducers.store(number(1), cached).await?;
                world.reducers.store(number(1) + 1, sample).await?;
            }
            "haggle" => return self.haggle(number(0)).await,
            "match" => return self.alike(self.sample(number(0))).await,
            "garble" => {
                let mut sample = super::values::invention();
                sample["float"] = json!(1e39);
                let call = world.call_json("store", json!({"id": 1, "sample": sample}));
                return Ok(vec![match call.await {
                    Verdict::Refused(error) => format!("refused {}", error.code.name()),
                    other => other.to_string(),
                }]);
            }
            "edges" => return self.edges().await,
            "sulk" => {
                let say = self.say.clone();
                world.on::<Piece>(|_, _| panic!("a sulk"));
                world
                    .on::<Piece>(move |it, _| _ = say.send(format!("heard {}", show(it.latest()))));
            }
            "richest" => {
                let richest = Piece::all().order_by_descending(Piece::WORTH).limit(2);
                return Ok(world.fetch(richest).await?.iter().map(show).collect());
            }
            "occupied" => return self.occupied(words.first().map(|_| number(0))).await,
            "zones" => return self.zones(words[0].replace('+', " ")).await,
            "rows" => return self.rows(query(words[0])).await,
            "results" => return Ok(world.read(|core| results(core.cache())).await?),
            "count" => {
                let found = world.query("SELECT COUNT(*) AS pieces FROM piece").await?;
                return Ok(vec![u64::from_packed(&found.rows[0]).unwrap().to_string()]);
            }
            _ => self.close(words.first().map_or(0, |_| number(0))).await,
        }
        Ok(Vec::new())
    }

    async fn zones(&self, sql: String) -> Answer {
        Ok(self.world.read(move |it| zones(it.cache(), &sql)).await?)
    }

    async fn rows(&self, sql: String) -> Answer {
        let rows = move |cache: &Cache| cache.result(&sql).map(|it| it.rows::<Piece>().unwrap());
        let rows = self.world.read(move |it| rows(it.cache())).await?;
        Ok(by_tag(rows.iter().flatten()))
    }

    async fn close(&self, bumps: u32) {
        self.bump(bumps, None);
        self.world.close().await;
    }

    async fn haggle(&self, offer: u32) -> Answer {
        let error = self.world.reducers.haggle(offer).await.unwrap_err();
        Ok(match BidError::of(&error) {
            Some(BidError::Outbid(bid)) => vec![bid.by.to_string(), bid.rival],
            Some(other) => vec![format!("{other:?}")],
            None => vec![ShopError::of(&error).map_or("none".into(), |it| format!("{it:?}"))],
        })
    }

    fn sample(&self, id: u32) -> Sample {
        self.world.tables().sample.get(id).unwrap().clone()
    }

    fn look(&self, tag: u32, zone: u32) -> Vec<String> {
        let pieces = &self.world.tables().piece;
        let by_key = pieces.get(format!("é\0{tag}"), (tag % 2 == 1).then_some(-7));
        let found = [by_key, pieces.by_tag(tag)].map(|it| it.map_or("-".to_owned(), show));
        [found.to_vec(), by_tag(pieces.by_zone(zone))].concat()
    }

    fn bump(&self, count: u32, timeout_ms: Option<u32>) {
        let within = |millis: u32| self.world.within(Duration::from_millis(millis.into()));
        let reducers = timeout_ms.map_or(self.world.reducers.clone(), within);
        let calls: Vec<_> = (0..count).map(|_| reducers.bump()).collect();
        let (world, say) = (self.world.clone(), self.say.clone());
        tokio::spawn(async move {
            for call in calls {
                let result = call.await.map_err(Trouble::from);
                let tally = world.tables().tally.iter().next().map_or(0, |it| it.count);
                _ = say.send(match result {
                    Ok(value) => format!("settled committed {value} {tally}"),
                    Err(Trouble(trouble)) => format!("settled {trouble}"),
                });
            }
        });
    }

    fn fetch(&self) {
        let (world, say) = (self.world.clone(), self.say.clone());
        tokio::spawn(async move {
            _ = say.send(match world.fetch(Sample::all()).await {
                Ok(rows) => format!("fetched {}", rows.len()),
                Err(error) => format!("fetched {}", error.code.name()),
            });
        });
    }

    async fn edges(&self) -> Answer {
        let evens = (0..100).map(|half| Sample::ID.eq(half * 2));
        let texts = ["\\".into(), "' OR ''='".into(), invention().r#type];
        let conditions = [
            Sample::MAYBE.among([]),
            !Sample::MAYBE.among([]),
            Sample::MAYBE.eq(None),
            Sample::MAYBE.ne(None),
            Sample::MAYBE.among([None, Some(0)]),
            evens.reduce(|all, one| all.or(one)).unwrap(),
            !(Sample::ID.eq(1).or(Sample::ID.eq(2))).and(Sample::CLASS.eq(false)),
            Sample::TYPE.among(texts),
        ];
        let queries = conditions.map(|it| Sample::all().filter(it));
        self.world.subscribe(queries.clone()).await?;
        let mut found = Vec::new();
        for query in queries {
            let rows = self.world.fetch(query.order_by(Sample::ID)).await?;
            let ids = Vec::from_iter(rows.iter().map(|it| it.id.to_string())).join("+");
            found.push(if ids.is_empty() { "-".into() } else { ids });
        }
        Ok(found)
    }

    async fn alike(&self, row: Sample) -> Answer {
        let alike = Sample::all()
            .filter(Sample::CLASS.eq(row.class).and(Sample::LONG.ge(row.long)))
            .filter(Sample::LARGE.le(row.large).and(Sample::FLOAT.eq(row.float)))
            .filter(
                Sample::DOUBLE
                    .eq(row.double)
                    .and(Sample::TYPE.eq(row.r#type)),
            )
            .filter(Sample::BLOB.eq(row.blob).and(Sample::SAMPLE.eq(row.sample)))
            .filter(Sample::TIME.eq(row.time).and(Sample::SPAN.eq(row.span)))
            .filter(Sample::MAYBE.ne(Some(1)).and(Sample::NOTE.is_null()))
            .filter(
                Sample::MOOD
                    .eq(row.mood)
                    .and(Sample::FIGURE.has_variant_of(row.figure)),
            );
        let found = self.world.fetch(alike.order_by(Sample::ID)).await?;
        Ok(found.iter().map(|sample| sample.id.to_string()).collect())
    }
}

fn query(word: &str) -> String {
    if word.starts_with("SELECT+") {
        return word.replace('+', " ");
    }
    let (name, number) = word.split_once(':').unwrap_or((word, "0"));
    let number: u32 = number.parse().unwrap();
    let zone = Piece::all().filter(Piece::ZONE.eq(number));
    let is_extreme = Piece::WORTH.gt(number.into()).or(Piece::WORTH.lt(-1000));
    match name {
        "zone" => zone.into(),
        "rich" => (Piece::all().filter(is_extreme.and(!Piece::ZONE.among([8, 9])))).into(),
        "labels" => Label::all().join(zone, Label::TAG, Piece::TAG).into(),
        "champions" => {
            let top = Piece::all().order_by_descending(Piece::WORTH);
            (Label::all().join(top.limit(number.into()), Label::TAG, Piece::TAG)).into()
        }
        "labelled" => (Piece::all().join(Label::all(), Piece::TAG, Label::TAG))
            .every(Duration::from_millis(100)),
        "tally" => Tally::all().filter(Tally::OWNER.is_caller()).into(),
        "ticks" => Tick::all().into(),
        "samples" => Sample::all().into(),
        "top" => (Piece::all()
            .order_by_descending(Piece::WORTH)
            .limit(number.into()))
        .into(),
        "totals" => TOTALS.to_owned(),
        "worths" => WORTHS.to_owned(),
        _ => "SELECT * FROM secret".to_owned(),
    }
}

fn zones(cache: &Cache, sql: &str) -> Vec<String> {
    let Some(result) = cache.result(sql).filter(|it| it.sampled_at().is_some()) else {
        return Vec::new();
    };
    let rows = result.rows::<(u32, u64)>().unwrap().into_iter();
    let zones = rows.map(|(zone, pieces)| format!("{zone}/{pieces}"));
    ["sampled".to_owned()].into_iter().chain(zones).collect()
}

fn results(cache: &Cache) -> Vec<String> {
    fn rows<T: Data>(cache: &Cache, sql: &str) -> Vec<T> {
        (cache.result(sql)).map_or(Vec::new(), |result| result.rows().unwrap())
    }
    let totals = rows(cache, TOTALS)
        .into_iter()
        .map(|it: (u64, Option<i64>)| match it {
            (pieces, Some(worth)) => format!("{pieces}/{worth}"),
            (pieces, None) => format!("{pieces}/-"),
        });
    let mut worths: Vec<(i64, Option<i16>, String)> = rows(cache, WORTHS);
    worths.sort();
    totals
        .chain(worths.iter().map(|it| it.0.to_string()))
        .collect()
}

fn report(event: &Event) -> Option<String> {
    Some(match event {
        Event::Updated { missed_events, .. } if *missed_events => "reloaded".to_owned(),
        Event::Updated { .. } => "moved".to_owned(),
        Event::Connected { url, .. } => format!("connected {url}"),
        Event::Disconnected(_) => "disconnected".to_owned(),
        Event::QueryLost { error, .. } => format!("spoilt {}", error.code.name()),
        Event::ViewLost(error) => format!("lost {}", error.code.name()),
        Event::Closed(Some(error)) => format!("closed {}", error.code.name()),
        Event::Closed(None) => "closed asked".to_owned(),
        _ => return None,
    })
}

fn show(piece: &Piece) -> String {
    format!("{}/{}/{}", piece.tag, piece.zone, piece.worth)
}

fn by_tag<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Vec<String> {
    let mut pieces: Vec<_> = pieces.collect();
    pieces.sort_by_key(|piece| piece.tag);
    pieces.into_iter().map(show).collect()
}

fn invention() -> Sample {
    let figures = vec![None, Some(Figure::Nothing), Some(Figure::Circle(3))];
    Sample {
        id: 1,
        class: true,
        byte: 200,
        short: 60_000,
        long: 18_000_000_000_000_000_001,
        tiny: -100,
        small: -30_000,
        int: -2_000_000_000,
        large: -9_000_000_000_000_000_001,
        float: 0.1,
        double: -1.5e300,
        r#type: "\u{feff}it's 🏮".to_owned(),
        blob: Blob(vec![0, 255, 7]),
        sample: Identity(0x8000_0000_0000_0001_0000_0000_0000_0002),
        time: Timestamp(-5),
        span: Duration::from_millis(1500),
        maybe: Some(0),
        note: None,
        mood: Mood::Wild,
        figure: Figure::Path(vec![Point { x: 1.5, y: -2.0 }]),
        pair: SamplePair {
            item_0: 9,
            item_1: Some(Mood::Calm),
        },
        grid: vec![Vec::new(), figures],
    }
}
