//! A table with a column of every type.

use reprise_module::prelude::*;

#[derive(Clone, Copy, Debug, Default, PartialEq, Data)]
pub enum Colour {
    #[default]
    Red,
    Green,
    Blue,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Data)]
pub struct Point {
    pub x: f32,
    pub y: f32,
}

#[derive(Clone, Debug, Default, PartialEq, Data)]
pub enum Shape {
    #[default]
    Empty,
    Dot(Point),
    Line(Point, Point),
    Circle {
        centre: Point,
        radius: f64,
    },
}

/// Stored as the number that it wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Data)]
pub struct Serial(pub u32);

#[table(public)]
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample {
    #[key]
    pub id: Serial,
    pub flag: bool,
    pub a_u8: u8,
    pub a_u16: u16,
    pub a_u32: u32,
    pub a_u64: u64,
    pub an_i8: i8,
    pub an_i16: i16,
    pub an_i32: i32,
    pub an_i64: i64,
    pub an_f32: f32,
    pub an_f64: f64,
    pub text: String,
    pub blob: Blob,
    pub who: Identity,
    pub moment: Timestamp,
    pub span: Duration,
    pub maybe: Option<String>,
    pub path: Vec<Point>,
    #[index]
    pub colour: Colour,
    pub shape: Shape,
}

#[reducer]
pub fn put_sample(tx: &mut Tx, sample: Sample) -> Result {
    Ok(tx.sample().upsert(&sample)?)
}

#[reducer]
pub fn get_sample(tx: &mut Tx, id: Serial) -> Result<Option<Sample>> {
    Ok(tx.sample().get(id))
}

#[reducer]
pub fn samples_of(tx: &mut Tx, colour: Colour) -> Result<Vec<Sample>> {
    Ok(tx.sample().by_colour().equal(colour).iter().collect())
}
