//! What a world has been told before it has a module.

use anyhow::Result;
use reprise_world::World;

use super::Recordings;
use crate::Point;
use crate::restore::LifeId;

impl Recordings {
    /// A life's last state with no module, up to a point.
    pub fn bare_state(&self, life: &LifeId, at: Point) -> Result<World> {
        let life = self.life(life)?;
        let world = life.state(at)?.world;
        if !world.is_published() {
            return Ok(world);
        }
        let opening = life.first_turn(world.position(), |world, _| world.is_published())?;
        Ok(life.state(Point::Position(opening.before))?.world)
    }
}
