//! The directory's record of restores.

use std::time::Duration;

use reprise_directory::{
    self as directory, Expiry, Extent, FENCE_LEASE, Filling, Grant, Heard, KeptReceipts, Ledger,
    Life, Line, PendingName, Place, Receiver, Record, Removal, Span, Template, Terms, WholeCut,
    calls,
};
use reprise_store::Tables;
use reprise_types::input::{Action, Input, Invocation};
use reprise_types::outside::Address;
use reprise_types::settings::{MatchTerms, TemplateTerms, WorldSettings};
use reprise_types::{
    Blob, Data, FoundingId, Identity, NodeId, Pledge, Position, Revision, WorldId,
};
use reprise_world::World;

use crate::directory::founded;
use crate::stage::*;

const HERE: FoundingId = FoundingId(1);
const LOST: FoundingId = FoundingId(2);
const TENANT: Identity = Identity::administrator(5);
const AT: Position = Position(40);

struct Cluster {
    stage: Stage,
    /// The last nonce or restore's id.
    number: u64,
}

impl Cluster {
    fn new() -> Self {
        let (mut stage, revision) = (founded(), Revision::NEWEST);
        let pledges = [1, 2, 3].map(NodeId).map(|node| Pledge { node, revision });
        stage.apply([Input::Revise(pledges.into())]);
        Self {
            stage,
            number: 1000,
        }
    }

    fn tables(&self) -> &Tables {
        self.stage.world.tables()
    }

    fn ledger(&self) -> Ledger {
        Ledger::of(self.tables(), HERE)
    }

    fn draw(&mut self) -> u64 {
        self.number += 1;
        self.number
    }

    fn call(&mut self, call: Invocation) -> Result<WorldId, String> {
        let value = result(self.stage.ask(Action::Invoke(call))).map_err(|it| it.message)?;
        Ok(WorldId::from_packed(&value).unwrap_or_default())
    }

    fn create(&mut self, name: &str) -> Result<Life, String> {
        let nonce = self.draw();
        let id = self.call(calls::create_world(name, nonce, Identity::OWNER))?;
        Ok(Life::first(name, nonce, HERE, id))
    }

    fn delete(&mut self, life: &Life, heard: Vec<Heard>) {
        let call = directory::delete_world_leaving(life.id, Position(90), Some(b"receipts"), heard);
        self.call(call).unwrap();
    }

    fn deleted(&mut self, name: &str) -> Life {
        let life = self.create(name).unwrap();
        self.delete(&life, Vec::new());
        life
    }

    /// The record that takes each life back, under its own name.
    fn plan(&self, lives: &[Life]) -> Record {
        let line = |it: &Life| Line {
            line: it.line,
            life: it.nonce,
            extent: Extent::Through(AT),
            has_accepted_loss: false,
        };
        let pending = |it: &Life| PendingName {
            name: it.name.clone(),
            line: it.line,
            terms: Terms::default(),
        };
        Record {
            after: directory::generation(self.tables()),
            lives: lives.to_vec(),
            lines: lives.iter().map(line).collect(),
            pending: lives.iter().map(pending).collect(),
            ..Record::default()
        }
    }

    fn write_as(&mut self, caller: Identity, record: &Record) -> Result<(), String> {
        let calls = directory::record_calls(self.draw(), caller, record);
        calls.into_iter().try_for_each(|it| self.call(it).map(drop))
    }

    fn write(&mut self, record: &Record) -> Result<(), String> {
        self.write_as(Identity::OWNER, record)
    }

    fn fill(&mut self, name: &str, from: &Life) -> Result<WorldId, String> {
        let filling = Filling {
            name: name.to_owned(),
            source: Place {
                life: from.nonce,
                position: AT,
            },
            nonce: self.draw(),
            cluster: HERE,
            caller: Identity::OWNER,
            ..Filling::default()
        };
        self.call(directory::fill(&filling))
    }

    fn receiver(&self, life: &Life) -> Option<Receiver> {
        directory::receiver(self.tables(), &address(life))
    }

    fn extent(&self, life: &Life) -> Option<Extent> {
        self.ledger().tip(life).map(|it| it.extent)
    }

    fn admit_tenant(&mut self) {
        let grant = Grant {
            name: "eu".into(),
            worlds: vec!["eu-*".into()],
            may_write: true,
            reducers: Vec::new(),
            ceiling_us: reprise_types::budget::DEFAULT_BUDGET_US,
            quota_bytes: None,
            max_worlds: 2,
        };
        self.call(directory::issue_token(5, &grant)).unwrap();
    }
}

fn address(life: &Life) -> Address {
    Address {
        name: life.name.clone(),
        id: life.id,
        nonce: life.nonce,
    }
}

/// Worlds of a cluster that has been lost, with ids from `first`.
fn lost_lives(first: u64, count: u64) -> Vec<Life> {
    let life = |id| Life::first(format!("realm-{id}"), 1 << 40 | id, LOST, WorldId(id));
    (first..first + count).map(life).collect()
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, String>, words: &str) {
    let refusal = outcome.unwrap_err();
    assert!(refusal.contains(words), "{refusal}");
}

#[test]
fn a_pending_name_is_kept_for_its_line_and_messages_follow_that_under_any_name() {
    let mut cluster = Cluster::new();
    let old = cluster.deleted("vale");
    assert_eq!(cluster.receiver(&old), None);
    let mut record = cluster.plan(std::slice::from_ref(&old));
    record.pending[0].name = "dale".into();

    cluster.write(&record).unwrap();
    assert_eq!(cluster.receiver(&old), Some(Receiver::Pending));
    assert_refused(cluster.create("dale"), directory::PENDING);
    assert_refused(
        cluster.fill("dale", &lost_lives(1, 1)[0]),
        directory::SUPERSEDED,
    );

    let id = cluster.fill("dale", &old).unwrap();
    assert_eq!(cluster.fill("dale", &old), Ok(id));
    let row = directory::world(cluster.tables(), id).unwrap();
    assert_eq!(cluster.receiver(&old), Some(Receiver::Live(row.clone())));
    assert!(cluster.ledger().is_live(old.line));

    let new = cluster.ledger().worlds[&row.nonce].clone();
    cluster.delete(&new, Vec::new());
    let (last, receipts) = (address(&new), Some(b"receipts".to_vec()));
    assert_eq!(
        cluster.receiver(&old),
        Some(Receiver::Ended { last, receipts })
    );
}

#[test]
fn a_pending_name_that_is_given_up_is_free_and_its_old_final_receipts_no_longer_speak_for_it() {
    let mut cluster = Cluster::new();
    let old = [cluster.deleted("vale")];
    cluster.write(&cluster.plan(&old)).unwrap();

    cluster
        .call(directory::delete_pending("vale", old[0].line))
        .unwrap();

    let (last, receipts) = (address(&old[0]), None);
    assert_eq!(
        cluster.receiver(&old[0]),
        Some(Receiver::Ended { last, receipts })
    );
    cluster.create("vale").unwrap();
}

#[test]
fn a_line_remembers_an_accepted_loss_through_fillings_and_later_records() {
    let mut cluster = Cluster::new();
    let old = [cluster.deleted("vale")];
    let mut record = cluster.plan(&old);
    record.lines[0].has_accepted_loss = true;
    cluster.write(&record).unwrap();
    cluster.fill("vale", &old[0]).unwrap();
    let new = cluster.ledger().worlds.pop_first().unwrap().1;
    cluster.delete(&new, Vec::new());

    cluster.write(&cluster.plan(&old)).unwrap();

    assert!(cluster.ledger().tip(&new).unwrap().has_accepted_loss);
}

#[test]
fn a_record_is_refused_whole_if_anything_has_come_between() {
    let mut cluster = Cluster::new();
    let [a, b, c] = ["a", "b", "c"].map(|it| [cluster.deleted(it)]);
    let early = cluster.plan(&b);
    cluster.write(&cluster.plan(&a)).unwrap();
    assert_refused(cluster.write(&early), "another restore has come between");

    let early = cluster.plan(&b);
    cluster.fill("a", &a[0]).unwrap();
    assert_refused(cluster.write(&early), "another restore has come between");

    let both = cluster.plan(&[b[0].clone(), c[0].clone()]);
    let squatter = cluster.create("c").unwrap();
    let before = cluster.ledger();
    assert_refused(cluster.write(&both), "the name `c` is taken");
    assert_refused(cluster.write(&cluster.plan(&a)), "`a` is live");
    assert_refused(cluster.write(&cluster.plan(&[squatter])), "`c` is live");
    assert_eq!(cluster.ledger(), before);
}

#[test]
fn a_record_that_is_sent_again_changes_nothing_and_parts_of_two_are_never_mixed() {
    let mut cluster = Cluster::new();
    let lives = lost_lives(1, 4000);
    let calls = directory::record_calls(7, Identity::OWNER, &cluster.plan(&lives));
    let other = directory::record_calls(7, Identity::OWNER, &cluster.plan(&lives[1..]));
    for call in [&calls[0], &other[1]] {
        cluster.call(call.clone()).unwrap();
    }
    assert_refused(cluster.call(calls[2].clone()), directory::SUPERSEDED);

    calls
        .iter()
        .for_each(|it| _ = cluster.call(it.clone()).unwrap());
    cluster.fill("realm-1", &lives[0]).unwrap();
    let before = cluster.tables().hash();
    calls
        .iter()
        .for_each(|it| _ = cluster.call(it.clone()).unwrap());

    assert_eq!(cluster.tables().hash(), before);
}

#[test]
fn a_world_is_created_with_its_terms_and_a_template_takes_its_matches_back_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let mut cluster = Cluster::new();
        let lives = ["arena", "arena--7"].map(|it| cluster.deleted(it));
        let template = WorldSettings {
            testers: Some(vec![Identity::guest(3)]),
            quota_bytes: Some(5 << 20),
            template: Some(TemplateTerms {
                max_matches: 9,
                per_player: 2,
                guests: true,
                expire_after_s: 60,
            }),
            match_of: None,
        };
        let a_match = WorldSettings {
            match_of: Some(MatchTerms {
                template: Some("arena".into()),
                creator: Identity::guest(3),
                expire_after_s: 60,
            }),
            ..WorldSettings::default()
        };
        let mut record = cluster.plan(&lives);
        record.pending[0].terms = Terms(template.clone());
        record.pending[1].terms = Terms(a_match.clone());
        cluster.write(&record).unwrap();

        for place in order {
            let id = cluster.fill(&lives[place].name, &lives[place]).unwrap();
            // The cluster may be lost here, and the next then has only these terms to go by.
            let settings = directory::settings(cluster.tables(), id);
            assert_eq!(settings, record.pending[place].terms.0);
        }

        let tables = cluster.tables();
        let ids = lives.map(|it| directory::find(tables, &it.name).unwrap().id);
        assert_eq!(
            ids.map(|it| directory::settings(tables, it)),
            [template, a_match]
        );
        assert!(!directory::awaits_template(tables, ids[1]));
    }
}

#[test]
fn a_whole_cut_of_twenty_thousand_worlds_takes_the_place_of_all_that_counted() {
    let mut cluster = Cluster::new();
    let (own, live) = (cluster.deleted("own"), cluster.create("live").unwrap());
    let all = lost_lives(1, 20_002);
    let (lives, [ended, unborn]) = all.split_last_chunk().unwrap();
    let mut source = Cluster::new();
    source.deleted("gone");
    let span = Span {
        cluster: LOST,
        first: WorldId(1),
        last: ended.id,
    };
    let record = Record {
        cut: Some(WholeCut {
            spans: vec![span],
            ..WholeCut::default()
        }),
        receipts: vec![KeptReceipts {
            life: ended.nonce,
            receipts: Blob(b"theirs".to_vec()),
        }],
        floors: directory::floors(source.tables()).collect(),
        named_floors: vec![("realm-1".into(), Position(777))],
        ..cluster.plan(lives)
    };
    assert_refused(cluster.write(&record), "the cluster has a live world");
    cluster.delete(&live, Vec::new());

    cluster.write(&record).unwrap();
    cluster.stage.world = World::restore(runtime(), cluster.stage.world.freeze()).unwrap();

    assert_eq!(cluster.ledger().pending.len(), 20_000);
    let later = cluster.deleted("later");
    let extents = [&lives[0], ended, unborn, &own, &later].map(|it| cluster.extent(it).unwrap());
    use Extent::{Through, Undone, Whole};
    assert_eq!(extents, [Through(AT), Whole, Undone, Undone, Whole]);
    let floors = ["gone", "realm-1"].map(|it| directory::last_position(cluster.tables(), it));
    assert_eq!(floors, [Some(Position(90)), Some(Position(777))]);
    let receipts = directory::receipts_of(cluster.tables(), &address(ended));
    assert_eq!(receipts.unwrap(), b"theirs");
}

#[test]
fn past_the_bound_the_oldest_lines_are_forgotten_and_never_one_that_is_pending() {
    let mut cluster = Cluster::new();
    let (kept, old, new) = (
        lost_lives(1, 1),
        lost_lives(10, 1000),
        lost_lives(5000, 131_071),
    );
    cluster.write(&cluster.plan(&kept)).unwrap();
    for lives in [&old, &new] {
        let pending = Vec::new();
        cluster
            .write(&Record {
                pending,
                ..cluster.plan(lives)
            })
            .unwrap();
    }

    let ledger = cluster.ledger();
    assert_eq!((ledger.lives.len(), ledger.lines.len()), (131_072, 131_072));
    assert!(old.iter().all(|it| ledger.tip(it).is_none()));
    cluster.fill("realm-1", &kept[0]).unwrap();
}

#[test]
fn the_directory_keeps_what_deleted_worlds_had_heard_and_when_one_could_not_say() {
    let mut cluster = Cluster::new();
    let [hub, a, b, c] = ["hub", "a", "b", "c"].map(|it| cluster.create(it).unwrap());
    let heard = |life: &Life, position| Heard {
        world: life.id,
        position: Position(position),
    };
    cluster.delete(&a, vec![heard(&hub, 9), heard(&b, 3)]);
    cluster.delete(&b, vec![heard(&hub, 4), heard(&a, 1)]);
    cluster.call(calls::delete_world(b.id, AT)).unwrap();

    assert!(directory::heard_by_deleted(cluster.tables()).eq([heard(&hub, 9)]));
    assert_eq!(directory::last_forced_deletion(cluster.tables()), None);

    for (life, receipts) in [(c, None), (hub, Some(&b"receipts"[..]))] {
        cluster.stage.now = cluster.stage.now + Duration::from_secs(1);
        let call = directory::delete_world_with(life.id, AT, receipts);
        cluster.call(call).unwrap();
        let time = cluster.stage.world.time();
        assert_eq!(
            directory::last_forced_deletion(cluster.tables()),
            Some(time)
        );
    }
}

#[test]
fn a_world_is_replaced_only_under_the_fence_that_has_held_it_all_along() {
    let mut cluster = Cluster::new();
    let lives = [cluster.create("vale").unwrap()];
    let world = lives[0].id;
    let fence = |cluster: &mut Cluster| {
        cluster.call(directory::fence(world, 7)).unwrap();
        let fence = directory::fence_of(cluster.tables(), world).unwrap().number;
        let removal = Removal {
            world,
            fence,
            last: Position(90),
            heard: Vec::new(),
        };
        Record {
            removals: vec![removal],
            ..cluster.plan(&lives)
        }
    };
    let wait = |cluster: &mut Cluster, time: Duration| {
        cluster.stage.now = cluster.stage.now + time;
        cluster.call(directory::lapse_fences()).unwrap();
    };
    let lapsed = fence(&mut cluster);
    wait(&mut cluster, FENCE_LEASE);
    assert_eq!(directory::fence_of(cluster.tables(), world), None);
    let overtaken = fence(&mut cluster);
    cluster.call(directory::fence(world, 8)).unwrap();
    let renewed = fence(&mut cluster);
    for record in [lapsed, overtaken] {
        assert_refused(cluster.write(&record), "fence has been lifted");
    }

    for _ in 0..3 {
        wait(&mut cluster, FENCE_LEASE / 2);
        cluster.call(directory::renew_fences(7)).unwrap();
    }
    cluster.call(directory::lift_fences(8)).unwrap();
    cluster.write(&renewed).unwrap();

    let tables = cluster.tables();
    assert!(directory::is_deleted(tables, world) && directory::is_pending(tables, "vale"));
    assert_eq!(directory::last_position(tables, "vale"), Some(Position(90)));
    assert_eq!(directory::last_forced_deletion(tables), None);
    assert_eq!(directory::fences(tables).count(), 0);
}

#[test]
fn a_match_expires_only_if_no_restore_has_touched_it_and_is_then_never_made_pending() {
    let mut cluster = Cluster::new();
    let arena = cluster.create("arena").unwrap();
    let terms = Template {
        max_matches: 9,
        ..Template::default()
    };
    cluster
        .call(directory::set_template(arena.id, Some(terms)))
        .unwrap();
    let play = |cluster: &mut Cluster, key| {
        let nonce = cluster.draw();
        let id = cluster.call(directory::create_match(
            arena.id,
            key,
            Identity::OWNER,
            nonce,
            &[],
        ));
        let life = Life::first(format!("arena--{key}"), nonce, HERE, id.unwrap());
        cluster.delete(&life, Vec::new());
        [life]
    };
    let [plain, restored] = ["plain", "restored"].map(|key| play(&mut cluster, key));
    cluster.deleted("no-match");
    let ended = Vec::from_iter(directory::ended_matches(cluster.tables()));
    let verdicts = |it: &Cluster| {
        Vec::from_iter(
            ended
                .iter()
                .map(|row| directory::expiry_of(it.tables(), row)),
        )
    };
    cluster.call(directory::note_filed(2)).unwrap();
    assert_eq!(directory::ended_matches(cluster.tables()).count(), 0);

    cluster.write(&cluster.plan(&restored)).unwrap();
    let planned = cluster.plan(&plain);
    cluster.call(directory::expire_matches(2, &ended)).unwrap();
    assert_eq!(
        verdicts(&cluster),
        [Some(Expiry::Expired), Some(Expiry::Spared)]
    );
    assert_refused(cluster.write(&planned), "has expired");

    // A whole cut drops the row, though states from before it still have the name pending.
    cluster.delete(&arena, Vec::new());
    let cut = Some(WholeCut::default());
    cluster
        .write(&Record {
            cut,
            ..cluster.plan(&[])
        })
        .unwrap();
    cluster.call(directory::expire_matches(2, &ended)).unwrap();
    assert_eq!(verdicts(&cluster)[1], None);
    cluster.call(directory::expire_matches(3, &ended)).unwrap();
    assert_eq!(verdicts(&cluster)[1], Some(Expiry::Expired));
}

#[test]
fn a_token_sees_and_moves_only_its_own_lines_and_gains_no_terms() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let [own, other] = ["eu-a", "us-a"].map(|it| [cluster.deleted(it)]);
    let live = cluster.create("us-b").unwrap();
    cluster.write(&cluster.plan(&other)).unwrap();
    let renamed = |life: &Life| Life {
        name: "eu-x".into(),
        ..life.clone()
    };

    for life in [other[0].clone(), renamed(&other[0])] {
        assert_refused(
            cluster.write_as(TENANT, &cluster.plan(&[life])),
            directory::NOT_COVERED,
        );
    }
    assert_refused(
        cluster.write_as(TENANT, &cluster.plan(&[renamed(&live)])),
        "is live",
    );
    let many = ["eu-1", "eu-2", "eu-3"].map(|it| cluster.deleted(it));
    assert_refused(
        cluster.write_as(TENANT, &cluster.plan(&many)),
        "limit on worlds",
    );

    let mut record = cluster.plan(&own);
    record.pending[0].terms.0.quota_bytes = Some(1 << 40);
    cluster.write_as(TENANT, &record).unwrap();
    let seen = cluster.ledger().narrowed_to(vec!["eu-*".into()]);
    assert_eq!(seen.pending["eu-a"].terms, Terms::default());
    assert_eq!(
        (seen.pending.len(), seen.lives.len(), seen.worlds.len()),
        (1, 1, 0)
    );
}

#[test]
fn a_token_gives_no_name_a_position_that_its_next_world_could_not_count_on_from() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let lives = [cluster.create("eu-a").unwrap()];
    let world = lives[0].id;
    cluster.call(directory::fence(world, 7)).unwrap();
    let fence = directory::fence_of(cluster.tables(), world).unwrap().number;
    let plan = cluster.plan(&lives);
    let ending_at = |last| Record {
        removals: vec![Removal {
            world,
            fence,
            last: Position(last),
            heard: Vec::new(),
        }],
        ..plan.clone()
    };
    let with_floor = Record {
        named_floors: vec![("eu-b".into(), Position(u64::MAX))],
        ..ending_at(90)
    };

    assert_refused(
        cluster.write_as(TENANT, &with_floor),
        directory::NOT_COVERED,
    );
    assert_refused(cluster.write_as(TENANT, &ending_at(u64::MAX)), "too high");
    cluster.write_as(TENANT, &ending_at(1 << 52)).unwrap();
}

#[test]
fn a_token_cannot_answer_for_anothers_deleted_world_with_receipts_of_its_own() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let other = cluster.deleted("us-a");
    let claim = Life {
        name: "eu-x".into(),
        ..other.clone()
    };
    let record = Record {
        receipts: vec![KeptReceipts {
            life: other.nonce,
            receipts: Blob(b"forged".to_vec()),
        }],
        ..cluster.plan(&[claim])
    };

    cluster.write_as(TENANT, &record).unwrap();

    assert_eq!(cluster.receiver(&other), None);
    let receipts = directory::receipts_of(cluster.tables(), &address(&other));
    assert_eq!(receipts.unwrap(), b"receipts");
}

#[test]
fn each_life_that_a_token_brings_descends_from_the_first_of_its_line() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let (gone, live) = (cluster.deleted("us-a"), cluster.create("us-b").unwrap());
    let restored = [cluster.deleted("us-c")];
    cluster.write(&cluster.plan(&restored)).unwrap();
    let life = |nonce, line, parent: Option<u64>| Life {
        line,
        parent: parent.map(|life| Place { life, position: AT }),
        ..Life::first("eu-a", nonce, HERE, WorldId(nonce))
    };
    let mut write = |lives: Vec<Life>| {
        let plan = cluster.plan(&lives[..1]);
        cluster.write_as(TENANT, &Record { lives, ..plan })
    };

    for lives in [
        vec![life(1, gone.nonce, None)],
        vec![life(1, gone.nonce, Some(gone.nonce))],
        vec![life(1, 1, Some(live.nonce))],
        vec![life(1, 1, Some(restored[0].nonce))],
        vec![life(1, 1, Some(1))],
        vec![life(2, 1, Some(3)), life(3, 1, Some(2)), life(1, 1, None)],
        vec![life(2, 1, Some(3)), life(3, 3, None), life(1, 1, None)],
        vec![life(1, 1, None), life(1, 1, Some(1))],
    ] {
        assert_refused(write(lives), directory::NOT_COVERED);
    }
    write(vec![
        life(3, 1, Some(2)),
        life(2, 1, Some(1)),
        life(1, 1, None),
    ])
    .unwrap();
    write(vec![life(4, 1, Some(2))]).unwrap();
}

#[test]
fn a_tokens_rows_are_bounded_and_so_push_out_no_others() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let mut write = |first: u64, count, cluster_of: fn(u64) -> FoundingId| {
        let life = |id| Life::first("eu-a", 1 << 40 | id, cluster_of(id), WorldId(id));
        let record = Record {
            lives: (first..first + count).map(life).collect(),
            ..cluster.plan(&[])
        };
        cluster.write_as(TENANT, &record)
    };

    assert_refused(write(0, 1000, FoundingId), "admin token");
    for part in 0..4 {
        write(part << 13, 1 << 13, |_| LOST).unwrap();
    }
    assert_refused(write(1 << 15, 1, |_| LOST), "admin token");
    cluster
        .write(&cluster.plan(&lost_lives(1 << 20, 1)))
        .unwrap();
}

#[test]
fn a_token_restores_a_life_whose_parents_row_has_been_forgotten_and_that_parent_too() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let first = [cluster.deleted("eu-a")];
    cluster.write_as(TENANT, &cluster.plan(&first)).unwrap();
    cluster.fill("eu-a", &first[0]).unwrap();
    let lives = lost_lives(1, 131_071);
    let plan = cluster.plan(&[]);
    cluster.write(&Record { lives, ..plan }).unwrap();
    let second = [cluster.ledger().worlds.pop_first().unwrap().1];
    assert_eq!(cluster.ledger().life(first[0].nonce), None);
    cluster.delete(&second[0], Vec::new());

    for lives in [&second, &first] {
        cluster.write_as(TENANT, &cluster.plan(lives)).unwrap();
    }
}

#[test]
fn a_name_keeps_the_quota_that_its_restore_brought_although_a_token_frees_it() {
    let mut cluster = Cluster::new();
    let lives = lost_lives(1, 1);
    let mut record = cluster.plan(&lives);
    record.pending[0].terms.0.quota_bytes = Some(2 << 20);
    cluster.write(&record).unwrap();

    let (name, line) = (&lives[0].name, lives[0].line);
    cluster.call(directory::delete_pending(name, line)).unwrap();

    assert_eq!(directory::quota(cluster.tables(), name), Some(2 << 20));
}

#[test]
fn a_tokens_record_keeps_the_terms_that_a_name_has_and_gains_no_others() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let lives = ["eu-a", "eu-b"].map(|it| cluster.deleted(it));
    let terms = |max_matches| TemplateTerms {
        max_matches,
        per_player: 1,
        guests: false,
        expire_after_s: 60,
    };
    let mut owners = cluster.plan(&lives);
    owners.pending[0].terms.0.template = Some(terms(3));
    cluster.write(&owners).unwrap();

    let mut tenants = cluster.plan(&lives);
    (tenants.pending.iter_mut()).for_each(|it| it.terms.0.template = Some(terms(1000)));
    cluster.write_as(TENANT, &tenants).unwrap();

    let pending = cluster.ledger().pending.into_values();
    let kept = Vec::from_iter(pending.map(|it| it.terms.0.template));
    assert_eq!(kept, [Some(terms(3)), None]);
}

#[test]
fn a_tokens_record_makes_matches_only_of_the_templates_that_it_covers() {
    let mut cluster = Cluster::new();
    cluster.admit_tenant();
    let lives = ["eu-a--x", "eu-b--x"].map(|it| cluster.deleted(it));
    let mut record = cluster.plan(&lives);
    for (pending, template) in record.pending.iter_mut().zip(["eu-a", "us-b"]) {
        pending.terms.0.match_of = Some(MatchTerms {
            template: Some(template.into()),
            creator: TENANT,
            expire_after_s: 60,
        });
    }

    cluster.write_as(TENANT, &record).unwrap();

    let pending = cluster.ledger().pending.into_values();
    assert!(
        pending
            .map(|it| it.terms.0.match_of.is_some())
            .eq([true, false])
    );
}

#[test]
fn a_world_frees_no_more_room_than_the_others_leave_if_it_sleeps_or_its_nodes_are_over() {
    const MIB: u64 = 1 << 20;
    let mut cluster = Cluster::new();
    let leaving = cluster.create("ember").unwrap().id;
    let (nonce, huge) = (cluster.draw(), 1 << 50);
    cluster
        .call(calls::force_world("frost", nonce, huge, &[]))
        .unwrap();
    let fits = |free, size| {
        let request = directory::RoomRequest {
            leaving: vec![(leaving, size)],
            arriving: vec![directory::Arrival {
                name: "ember".into(),
                bytes: 36 * MIB,
                is_forced: true,
            }],
            is_together: true,
        };
        let free = [1, 2, 3].map(|it| (NodeId(it), free)).into();
        request
            .check(cluster.tables(), free, &[], Revision::NEWEST)
            .is_ok()
    };

    assert!(fits(MIB, Some(44 * MIB)) && fits(40 * MIB, None));
    assert!(!fits(0, Some(44 * MIB)) && !fits(MIB, None));
}

#[test]
fn nor_are_the_others_taken_to_be_as_light_as_they_are_listed() {
    const MIB: u64 = 1 << 20;
    let mut cluster = Cluster::new();
    for row in Vec::from_iter(directory::nodes(cluster.tables())) {
        let mut sighting = row.sighting;
        sighting.machine.memory_bytes = 200 * MIB;
        cluster.call(calls::sight(row.id, sighting)).unwrap();
    }
    let leaving = cluster.create("ember").unwrap().id;
    cluster.create("ash").unwrap();
    let request = |bytes| directory::RoomRequest {
        leaving: vec![(leaving, Some(150 * MIB))],
        arriving: vec![directory::Arrival {
            name: "ember".into(),
            bytes,
            is_forced: true,
        }],
        is_together: true,
    };
    let fits = |cluster: &Cluster, bytes| {
        let free = [1, 2, 3].map(|it| (NodeId(it), 0)).into();
        (request(bytes).check(cluster.tables(), free, &[], Revision::NEWEST)).is_ok()
    };

    assert!(fits(&cluster, 50 * MIB) && !fits(&cluster, 130 * MIB));

    // However many sleep beside it, a node keeps room for only one of them.
    for nonce in 1..=10 {
        let sleeper = calls::force_world(&format!("w{nonce}"), nonce, 24 * MIB, &[]);
        cluster.call(sleeper).unwrap();
    }
    assert!(fits(&cluster, 4 * MIB) && !fits(&cluster, 100 * MIB));
}
