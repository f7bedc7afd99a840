//! The outside as a studio meets it: Lanternfall's regions in both languages, the console, and DuckDB.

use reprise_builder::bundled_module;
use reprise_harness::Shop;

use crate::outside::{open_webhook, set_secret, ship, trading_pair};
use crate::rig::{Player, Stage, browse, wait_until};

#[test]
fn a_player_buys_gold_in_a_typescript_region_and_takes_it_to_one_in_rust_and_back() {
    let shop = Shop::open().unwrap();
    let allowed = format!("--allow-http={}", shop.url);
    let stage = Stage::start("lanternfall-regions/typescript", &["ember"], &[&allowed]);
    stage
        .publish("frost", &bundled_module("lanternfall-regions").unwrap())
        .unwrap();
    for (world, other) in [("ember", "frost"), ("frost", "ember")] {
        stage.order(&format!("messages accept {other} --world {world}"));
        stage.order(&format!("setting set routes {other} --world {world}"));
    }
    stage.order(&format!("setting set shop_url {} --world ember", shop.url));
    set_secret(&stage, "shop_key", "hush");
    let wait_for_gold = |expected: [u64; 2]| {
        let gold = |world| {
            stage.rows_from(stage.running(), world, "SELECT gold FROM purse")[0]["gold"]
                .as_u64()
                .unwrap_or(0)
        };
        wait_until("the gold", || ["ember", "frost"].map(gold) == expected);
    };

    let ada = Player::starting_at(&stage, 0);
    ada.run::<u64>("enter", &("Ada".to_owned(), 4u32, 4u32));
    ada.run::<u64>("buy_gold", &"card".to_owned());
    wait_for_gold([1500, 0]);
    ada.run::<()>("cross", &"frost".to_owned());
    wait_for_gold([0, 1500]);
    let abroad = Player::connect(&stage.guest_at(1).token(&ada.token), "frost");
    abroad.run::<()>("cross", &"ember".to_owned());
    wait_for_gold([1500, 0]);

    assert_eq!(shop.orders()[0].authorization, "Bearer hush");
}

#[test]
fn the_console_shows_what_waits_what_has_failed_and_what_is_set() {
    let (stage, _folder, _) = trading_pair();
    open_webhook(&stage);
    stage.order("outbox hold --world west");
    stage.order("setting set broken <b>yes</b> --world west");
    ship(&stage, "east");

    browse(
        "console-outside.js",
        &[&stage.urls[0], &stage.token],
        |order| _ = stage.order(order),
    );
}
