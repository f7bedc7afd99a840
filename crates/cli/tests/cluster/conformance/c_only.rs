//! What only C and C++ can get wrong, and C without bindings.

use std::process::Command;

use serde_json::json;

use super::builds::{build_sanitized, generate};
use super::player::Player;
use super::views::place;
use crate::rig::{Stage, assert_says, output, repository, run};

#[test]
fn c_is_told_what_is_wrong_with_each_bad_argument_and_plays_in_json() {
    let (stage, folder) = (Stage::alone("bank"), tempfile::tempdir().unwrap());
    build_sanitized(
        "gcc",
        "-std=c99",
        "tests/conformance/cpp/plain.c",
        folder.path(),
    );

    run(Command::new(folder.path().join("program")).arg(&stage.urls[0]));
}

#[test]
fn a_cpp_query_that_cannot_be_meant_is_refused_by_name() {
    let (stage, mut player) = (Stage::alone("gamut"), Player::in_cpp());
    player.join(&stage, &stage.urls[0], "tally");

    let reasons = player.ask("misuse");

    let expected = [
        "`where` must come before `limit`",
        "`order_by` must come before `limit`",
        "a variant's payload cannot be compared: use `has_variant_of`",
        "a query's text has a zero byte",
        "a total has only its own type",
    ];
    assert_eq!(Vec::from_iter(reasons.split('|')), expected);
}

#[test]
fn a_number_that_cpp_would_have_wrapped_is_refused_or_compared_truly() {
    let (stage, mut player) = (Stage::alone("gamut"), Player::in_cpp());
    place(&stage, u32::MAX - 4, 0, 1);
    player.join(&stage, &stage.urls[0], "zone:0");

    let refusals = "bad_arguments ".repeat(5);
    player.expect(
        "overflow",
        &format!("ok {refusals}committed missing 2 0 bad_query a.\"class\" = true"),
    );

    let tags = stage.rows("SELECT tag FROM piece ORDER BY tag");
    assert_eq!(tags, json!([{"tag": 7}, {"tag": u32::MAX - 4}]));
}

/// A subquery may find only 1,024 values.
#[test]
fn a_cpp_join_is_a_subquery_only_where_a_join_would_differ_or_be_refused() {
    let folder = tempfile::tempdir().unwrap();
    let program = folder.path().join("joins");
    run(Command::new("g++")
        .args(["-std=c++17", "-Wall", "-Wextra", "-Wshadow", "-Werror"])
        .args(
            [generate("cpp"), repository("sdk/c/include")].map(|it| format!("-I{}", it.display())),
        )
        .arg(repository("tests/conformance/cpp/joins.cpp"))
        .arg("-o")
        .arg(&program));

    let printed = crate::rig::output(&mut Command::new(program)).unwrap();

    let (joined, others) = printed.split_once('\n').unwrap();
    assert_eq!(
        joined,
        r#"SELECT a.* FROM "label" a JOIN "piece" b ON a."tag" = b."tag" WHERE (b."zone" = 1 OR b."name" = 'it''s a."zone"') AND a."tag" > 2"#
    );
    assert!(
        others
            .lines()
            .all(|it| it.contains("IN (SELECT") && !it.contains("JOIN"))
    );
    assert_eq!(others.lines().count(), 5);
}

/// Unreal and Godot are built without exceptions, and the first without RTTI, and with macros that have plain names.
#[test]
fn the_bindings_compile_as_an_engine_would_have_them() {
    let folder = generate("cpp");
    std::fs::write(
        folder.join("game.cpp"),
        "#include \"world.hpp\"\nBindings::World world({\"w\", {}});",
    )
    .unwrap();

    run(Command::new("g++")
        .current_dir(folder)
        .args([
            "-std=c++20",
            "-fno-exceptions",
            "-fno-rtti",
            "-fsyntax-only",
        ])
        .args([
            "-Wall",
            "-Wextra",
            "-Wshadow",
            "-Werror",
            "-Dcheck(x)=",
            "-Dverify(x)=",
            "-Densure(x)=",
            "game.cpp",
        ])
        .arg(format!("-I{}", repository("sdk/c/include").display())));
}

#[test]
fn a_namespace_of_another_language_is_refused() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.args([
        "generate",
        "none.wasm",
        "--out=none",
        "--language=cpp",
        "--namespace=My.Game",
    ]);

    assert_says(
        output(&mut command).unwrap_err(),
        "give names with `::` between them",
    );
}
