//! What a module can do with other worlds, HTTP services and webhooks.

use caravan::{Cargo, Note, UNLUCKY};
use reprise_module::{Outcome, Response};
use reprise_testing::{Identity, TestWorld, deliver};

const OWNER: Identity = Identity::OWNER;

fn world(name: &str, crates: u64) -> TestWorld {
    let mut world = TestWorld::named(name, env!("CARGO_MANIFEST_DIR"));
    world.call::<()>(OWNER, "stock", (1u64, crates));
    world
}

fn ship(world: &mut TestWorld, to: &str) {
    world.call::<()>(OWNER, "ship", to.to_owned());
}

fn crates(world: &TestWorld) -> Vec<u64> {
    world.rows::<Cargo>().iter().map(|it| it.id).collect()
}

fn blob(to: &str, reducer: &str, bytes: u32) -> (String, String, u32) {
    (to.into(), reducer.into(), bytes)
}

#[test]
fn crates_arrive_in_order_and_those_that_are_refused_come_back() {
    let (mut west, mut east) = (world("west", 100), world("east", 0));
    east.accept("we*");

    (0..100).for_each(|_| ship(&mut west, "east"));
    deliver([&mut west, &mut east]);

    let (refused, taken): (Vec<u64>, Vec<u64>) = (1..=100).partition(|it| it % UNLUCKY == 0);
    assert_eq!((crates(&west), crates(&east)), (refused, taken));
    assert_eq!(
        Vec::from_iter(east.rows::<Note>().into_iter().map(|it| it.text)),
        ["founded as east"]
    );
}

#[test]
fn a_crate_comes_back_from_a_stranger_or_from_nowhere_and_a_failed_call_sends_none() {
    let (mut west, mut east) = (world("west", 3), world("east", 0));

    ship(&mut west, "east");
    ship(&mut west, "nowhere");
    west.fail(OWNER, "ship_and_fail", "east".to_owned());
    assert_eq!(
        (crates(&west), west.state().outside().outbox.waiting()),
        (vec![3], 2)
    );
    deliver([&mut west, &mut east]);
    west.refuse_messages("nowhere");

    assert_eq!((crates(&west), crates(&east)), (vec![1, 2, 3], vec![]));
}

#[test]
fn a_message_reaches_only_a_message_reducer_of_its_type() {
    let mut west = world("west", 0);
    for (reducer, problem) in [
        ("arrive", "bytes cannot be read as"),
        ("ship", "no message reducer `ship`"),
    ] {
        west.call::<()>(OWNER, "send_blob", blob("west", reducer, 1));
        deliver([&mut west]);

        assert!(
            west.logs()[0].message.contains(problem),
            "{:?}",
            west.logs()
        );
    }
}

#[test]
fn stalled_receivers_fill_only_their_shares_of_the_outbox() {
    let mut west = world("west", 1);
    assert!(
        west.fail(OWNER, "send_blob", blob("east", "arrive", 70_000))
            .message
            .contains("at most 65536")
    );

    for stalled in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        let mut attempts =
            (0..100).map(|_| west.attempt(OWNER, "send_blob", blob(stalled, "arrive", 60_000)));
        assert!(
            attempts
                .find_map(Result::err)
                .unwrap()
                .message
                .contains("no more room")
        );
    }

    ship(&mut west, "east");
}

#[test]
fn an_outcome_whose_reducer_fails_is_kept_until_it_is_retried() {
    let mut west = world("west", 1);
    ship(&mut west, "nowhere");
    west.set_setting("broken", "yes");

    west.refuse_messages("nowhere");
    assert_eq!(
        (crates(&west), west.failed_outcomes()),
        (vec![], vec!["the books are closed".into()])
    );
    west.set_setting("broken", None);
    west.retry_failed_outcomes();

    assert_eq!(
        (crates(&west), west.state().outside().outbox.bytes()),
        (vec![1], 0)
    );
}

#[test]
fn an_http_call_needs_its_secret_and_its_answer_comes_back() {
    let (mut west, url) = (world("west", 0), "https://pay.example/buy".to_owned());
    assert!(
        west.fail(OWNER, "buy", url.clone())
            .message
            .contains("no secret `shop`")
    );
    west.add_secret("shop");
    assert!(
        west.fail(OWNER, "buy", "file:///x".to_owned())
            .message
            .contains("not an http")
    );

    west.call::<()>(OWNER, "buy", url.clone());
    assert_eq!(west.http_calls()[0].url, url);
    west.answer_http(Outcome::Delivered(Response::new(200, "thanks")));

    assert!(west.rows::<Note>()[1].text.ends_with("200 thanks") && west.http_calls().is_empty());
}
