//! A tenant may write any record that names only its own worlds. A false one must not change what others get back.

use std::time::Duration;

use reprise_directory::{self as directory, Extent, Grant, Life, Line, Record, Removal};
use reprise_past::Point::End;
use reprise_past::restore::{Refusal, Request, Scope};
use reprise_types::{Identity, Position, WorldId};

use super::operator::{accepting_loss, all, names, wanted};
use super::{Fleet, passes};

const TENANT: u64 = 5;

impl Fleet {
    /// Writes a record with a token for `eu-*`.
    fn lie(&mut self, record: Record) {
        let grant = Grant {
            name: "eu".into(),
            worlds: vec!["eu-*".into()],
            may_write: true,
            reducers: Vec::new(),
            ceiling_us: reprise_types::budget::DEFAULT_BUDGET_US,
            quota_bytes: None,
            max_worlds: 2,
        };
        self.commit(directory::issue_token(TENANT, &grant));
        let after = directory::generation(self.tables());
        let (run, record) = (self.draw(), Record { after, ..record });
        for call in directory::record_calls(run, Identity::administrator(TENANT), &record) {
            self.commit(call);
        }
    }

    /// The tenant deletes a world, and says that it had heard far more from `east` than there is.
    fn lie_about_hearing(&mut self) {
        self.publish("eu-a");
        let world = self.game("eu-a").address.id;
        self.commit(directory::fence(world, 7));
        let removal = Removal {
            world,
            fence: directory::fence_of(self.tables(), world).unwrap().number,
            last: self.game("eu-a").world.position(),
            heard: vec![("east".into(), self.life("east").nonce, Position(1 << 40))],
        };
        self.end("eu-a");
        self.lie(Record {
            removals: vec![removal],
            ..Record::default()
        });
    }
}

#[test]
fn a_false_word_on_what_a_deleted_world_had_heard_does_not_drop_the_worlds_made_since() {
    passes(|fleet| {
        fleet.lie_about_hearing();
        fleet.publish("young");
        fleet.wait(3600);
        fleet.play("young");
        fleet.lose();

        let refusal = fleet.plan(all(End)).unwrap_err();

        assert_eq!(refusal, Refusal::HeardLongAgo(vec!["east".into()]));
        let far_back = Request {
            max_rollback: Some(Duration::from_hours(2)),
            ..all(End)
        };
        let plan = fleet.plan(far_back).unwrap();
        assert_eq!(names(&plan), ["east", "eu-a", "west"]);
        let plan = fleet.restore(accepting_loss(all(End)));
        assert_eq!(names(&plan), ["east", "west", "young"]);
        assert!(fleet.ledger().lines.values().all(|it| it.has_accepted_loss));
    });
}

#[test]
fn to_pass_over_such_a_word_leaves_the_true_ones_in_force() {
    passes(|fleet| {
        fleet.lie_about_hearing();
        fleet.wait(3600);
        fleet.publish("shop");
        fleet.stall("west");
        fleet.ship("west", "shop");
        fleet.delete("shop");
        fleet.lose();

        let plan = fleet.restore(accepting_loss(all(End)));

        assert_eq!(names(&plan), ["east", "shop", "west"]);
        fleet.assert_each_crate_is_in_one_place();
    });
}

#[test]
fn a_row_that_gives_anothers_deleted_world_a_false_name_is_not_believed() {
    passes(|fleet| {
        fleet.publish("relay");
        let then = fleet.point();
        fleet.ship("west", "relay");
        fleet.ship("relay", "east");
        let relay = fleet.delete("relay");
        fleet.lie(Record {
            lives: vec![Life::first("eu-x", relay.nonce, fleet.cluster, WorldId(3))],
            lines: vec![Line {
                line: relay.nonce,
                life: relay.nonce,
                extent: Extent::Undone,
                has_accepted_loss: false,
            }],
            ..Record::default()
        });

        // If the relay were taken for undone, `west` would get back the crate that `east` has.
        let objections = fleet.objections(fleet.replacing(&["west"], then));

        assert_eq!(objections, ["unreadable relay"]);
        let refusal = fleet.plan(fleet.named(&["relay"], End)).unwrap_err();
        assert!(refusal.to_string().contains("--closed"), "{refusal}");
        let copy = Scope::Copies(vec![wanted("relay-2", &relay)]);
        assert!(fleet.plan(Request::new(copy, End)).is_ok());
        let plan = fleet.plan(accepting_loss(fleet.replacing(&["west"], then)));
        assert_eq!(names(&plan.unwrap()), ["west"]);
        fleet.lose();
        fleet.restore(all(End));
        fleet.assert_each_crate_is_in_one_place();
    });
}
