//! Columns, keys and indexes.

use std::ops::{Bound, RangeBounds};
use std::time::Duration;

use mischief::columns::{Colour, Point, Sample, Serial, Shape};
use mischief::scores::{Limit, Score};
use reprise_testing::{START, TestWorld};
use reprise_types::Blob;

use crate::{ADA, world};

fn score(player: &str, level: u8, points: i32, ticket: u32) -> Score {
    let player = player.to_owned();
    Score {
        player,
        level,
        points,
        ticket,
    }
}

fn world_with(scores: &[Score]) -> TestWorld {
    let mut world = world();
    for score in scores {
        world.call::<()>(ADA, "add_score", score.clone());
    }
    world
}

#[test]
fn a_column_of_every_type_comes_back_as_it_went_in() {
    let centre = Point { x: 1.5, y: -2.0 };
    let sample = Sample {
        id: Serial(7),
        flag: true,
        a_u8: u8::MAX,
        a_u16: u16::MAX - 1,
        a_u32: u32::MAX - 2,
        a_u64: u64::MAX - 3,
        an_i8: i8::MIN,
        an_i16: -2,
        an_i32: -3,
        an_i64: i64::MIN,
        an_f32: 0.25,
        an_f64: -1e300,
        text: "naïve\0".into(),
        blob: Blob(vec![0, 255]),
        who: ADA,
        moment: START,
        span: Duration::from_micros(5),
        maybe: Some(String::new()),
        path: vec![centre, Point::default()],
        colour: Colour::Blue,
        shape: Shape::Circle {
            centre,
            radius: 3.0,
        },
    };
    let mut world = world();

    world.call::<()>(ADA, "put_sample", sample.clone());

    let found: Option<Sample> = world.call(ADA, "get_sample", Serial(7));
    assert_eq!(found, Some(sample));
}

#[test]
fn rows_larger_than_any_buffer_are_found_by_key_and_by_scan() {
    let shapes = [
        Shape::Empty,
        Shape::Dot(Point::default()),
        Shape::Line(Point::default(), Point::default()),
    ];
    let sizes = [10, 5000, 0, 9000, 9000, 300, 10];
    let samples = (0..).zip(sizes).zip(shapes.iter().cycle());
    let samples: Vec<_> = samples
        .map(|((id, size), shape)| Sample {
            id: Serial(id),
            blob: Blob(vec![id as u8; size]),
            shape: shape.clone(),
            ..Sample::default()
        })
        .collect();
    let mut world = world();

    for sample in &samples {
        world.call::<()>(ADA, "put_sample", sample.clone());
        let found: Option<Sample> = world.call(ADA, "get_sample", sample.id);
        assert_eq!(found.as_ref(), Some(sample));
    }

    let mut of = |colour| world.call::<Vec<Sample>>(ADA, "samples_of", colour);
    assert_eq!(of(Colour::Red), samples);
    assert_eq!(of(Colour::Green), []);
}

#[test]
fn inserted_rows_are_numbered_from_one() {
    let mut world = world();

    let ids = ["a", "b"].map(|text| world.call::<u64>(ADA, "write", text.to_owned()));

    assert_eq!(ids, [1, 2]);
}

#[test]
fn a_row_is_found_by_its_composite_key_or_a_unique_column() {
    let scores = [score("ada", 1, 5, 10), score("ada", 2, 6, 11)];
    let mut world = world_with(&scores);

    let mut at =
        |level: u8| world.call::<Option<Score>>(ADA, "score_at", ("ada".to_owned(), level));
    assert_eq!(at(2).as_ref(), Some(&scores[1]));
    assert_eq!(at(3), None);

    let found: Option<Score> = world.call(ADA, "score_with_ticket", 10u32);
    assert_eq!(found.as_ref(), Some(&scores[0]));
}

#[test]
fn a_refused_write_names_its_table_and_index() {
    let mut world = world_with(&[score("ada", 1, 5, 10)]);
    let mut refusal = |reducer, score| world.fail(ADA, reducer, score).message;

    assert_eq!(
        refusal("add_score", score("ada", 1, 0, 11)),
        "`score` already has a row with that key"
    );
    assert_eq!(
        refusal("add_score", score("bob", 1, 0, 10)),
        "`score` already has a row with that ticket"
    );
    assert_eq!(
        refusal("change_score", score("bob", 1, 0, 11)),
        "`score` has no such row to update"
    );
}

#[test]
fn every_kind_of_range_agrees_with_a_filter_in_both_directions() {
    let make = |n: u32| {
        score(
            &format!("p{}", n / 3),
            (n % 3) as u8,
            (n * 7 % 11) as i32 - 5,
            n,
        )
    };
    let mut scores: Vec<_> = (0..300).map(make).collect();
    let mut world = world_with(&scores);
    scores.retain(|score| score.level == 1);
    scores.sort_by_key(|score| (score.points, score.player.clone()));

    let ends = [-5, 0, 3].map(|at| [Limit::Including(at), Limit::Excluding(at)]);
    let limits = [ends.as_flattened(), &[Limit::Open]].concat();
    for &from in &limits {
        for &to in &limits {
            let range: (Bound<i32>, Bound<i32>) = (from.into(), to.into());
            let mut expected = scores.clone();
            expected.retain(|score| range.contains(&score.points));

            for backward in [false, true] {
                let found: Vec<Score> = world.call(ADA, "ranking", (1u8, from, to, backward));
                assert_eq!(found, expected, "{from:?} to {to:?}, backward: {backward}");
                expected.reverse();
            }
        }
    }
}

#[test]
fn rows_can_be_deleted_while_their_prefix_is_scanned() {
    let mut scores: Vec<_> = (0..100).map(|it| score("ada", it, 0, it.into())).collect();
    let others = [score("ad", 0, 0, 200), score("adam", 0, 0, 201)];
    scores.extend_from_slice(&others);
    let mut world = world_with(&scores);

    let left: u64 = world.call(ADA, "forget_player", "ada".to_owned());

    assert_eq!(left, 2);
    assert_eq!(world.rows::<Score>(), others);
}
