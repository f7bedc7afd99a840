//! The ferry and the shop.

use lanternfall_regions::players::STARTING_GOLD;
use lanternfall_regions::shop::{GOLD_PER_PURCHASE, Purchase};
use lanternfall_regions::{Haul, Item, Purse};
use reprise_module::{Outcome, Payload, Response};
use reprise_testing::{Identity, TestWorld, deliver};

const ADA: Identity = Identity(100);

fn region(name: &str) -> TestWorld {
    let mut world = TestWorld::named(name, env!("CARGO_MANIFEST_DIR"));
    world.set_setting("routes", "ember,frost");
    world.set_setting("shop_url", "https://pay.example/charges");
    world.add_secret("shop_key");
    world
}

fn ember_with_ada() -> TestWorld {
    let mut ember = region("ember");
    ember.call::<u64>(ADA, "enter", ("Ada".to_owned(), 4u32, 4u32));
    ember
}

/// The gold and the number of lanterns in a region, whose books must balance.
fn wealth(world: &mut TestWorld) -> (u64, usize) {
    world.check_invariants();
    (
        world.rows::<Purse>().iter().map(|it| it.gold).sum(),
        world.rows::<Item>().len(),
    )
}

#[test]
fn belongings_cross_whole_or_come_back_whole() {
    let (mut ember, mut frost) = (ember_with_ada(), region("frost"));
    ember.call::<Haul>(ADA, "gather", 0u64);
    ember.call::<u64>(ADA, "craft", ());
    let carried = wealth(&mut ember);

    ember.call::<()>(ADA, "cross", "frost".to_owned());
    assert_eq!(wealth(&mut ember), (0, 0));
    deliver([&mut ember, &mut frost]);
    assert_eq!((wealth(&mut ember), wealth(&mut frost)), (carried, (0, 0)));

    frost.accept("ember");
    ember.call::<()>(ADA, "cross", "frost".to_owned());
    deliver([&mut ember, &mut frost]);
    frost.call::<u64>(ADA, "enter", ("Ada".to_owned(), 4u32, 4u32));
    assert_eq!((wealth(&mut ember), wealth(&mut frost)), ((0, 0), carried));
}

#[test]
fn a_purchase_is_paid_out_once_whichever_way_the_service_confirms_it() {
    for answer in [
        Outcome::Delivered(Response::new(200, "")),
        Outcome::Unknown("it hung".into()),
    ] {
        let mut ember = ember_with_ada();
        let id: u64 = ember.call(ADA, "buy_gold", "card".to_owned());

        ember.answer_http(answer);
        let body = format!(r#"{{"region": "ember", "purchase": {id}, "paid": true}}"#).into();
        ember
            .webhook(
                "payment",
                Payload {
                    headers: Vec::new(),
                    body,
                },
            )
            .unwrap();

        assert_eq!(wealth(&mut ember).0, STARTING_GOLD + GOLD_PER_PURCHASE);
        assert_eq!(ember.rows::<Purchase>(), []);
    }
}
