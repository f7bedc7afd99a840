//! The types that `gamut-grown` adds to.

use reprise_module::prelude::*;

#[derive(Data)]
pub(crate) enum Mood {
    Calm,
    Wild,
}

#[derive(Data)]
pub(crate) struct Point {
    x: f32,
    y: f32,
}

#[derive(Data)]
pub(crate) enum Figure {
    Nothing,
    Circle(u32),
    Path(Vec<Point>),
}
