//! Each of these has gained a variant or a field.

use reprise_module::prelude::*;

#[derive(Data)]
pub(crate) enum Mood {
    Calm,
    Wild,
    Sleepy,
}

#[derive(Data)]
pub(crate) struct Point {
    x: f32,
    label: Option<String>,
    y: f32,
}

#[derive(Data)]
pub(crate) enum Figure {
    Nothing,
    Circle(u32),
    Path(Vec<Point>),
    Word(String),
}
