// The game's half of docs/guide/recipes.md. `world` is a connection that was made with this module's bindings.

/** The top ten, best first, and the player's own rank, if they have a score. Both stay up to date. */
export async function watchRanks(world) {
  const best = String(world.tables.score.orderBy("points", "desc").limit(10));
  const above = `SELECT COUNT(*) AS players FROM score
    WHERE points > (SELECT points FROM score WHERE owner = :caller)`;
  const { score } = world.tables;
  await world.subscribe(
    best,
    above,
    score.where((it) => it.owner.eq(world.identity)),
  );
  return {
    top: () => [...world.result(best)].sort((left, right) => right.points - left.points),
    rank: () => score.get(world.identity) && Number([...world.result(above)][0].players) + 1,
  };
}

/** The five lowest prices of one kind of goods. */
export async function watchPrices(world, kind) {
  const offers = world.tables.offer.where((it) => it.kind.eq(kind));
  const cheapest = String(offers.orderBy("price").limit(5));
  await world.subscribe(cheapest);
  return () =>
    [...world.result(cheapest)].map((it) => it.price).sort((left, right) => left - right);
}

/** Resolves once the player has a seat, and meanwhile tells `show` how many are ahead. */
export async function waitForSeat(world, show) {
  const number = await world.reducers.join_queue();
  const ahead = `SELECT COUNT(*) AS players FROM ticket WHERE number < ${number}`;
  await world.subscribe(world.tables.seat, ahead);
  await until(world, () => {
    // Another seat may be that of the page before a reload, and is about to be given up.
    if (world.tables.seat.find({ number })) return true;
    show(Number([...world.result(ahead)][0].players));
  });
  await world.unsubscribe(ahead);
}

/** Resolves with the key that the player and their rival both give to `createMatch`. */
export async function findRival(world, rating) {
  await world.subscribe(world.tables.summons);
  await world.reducers.seek({ rating });
  return until(world, () => world.tables.summons.get(world.identity)?.key);
}

/**
 * Returns a function that says where to draw each body now. Connect with `predict` and `timestamps: true`.
 * The player's own is predicted, and the others are drawn between their last positions, a little in the past.
 */
export async function watchBodies(world, Interpolator, { stepMs = 100, delayMs = 150 } = {}) {
  const { body } = world.tables;
  const trails = new Map();
  const note = (row) => {
    if (!trails.has(row.owner)) trails.set(row.owner, new Interpolator(stepMs));
    trails.get(row.owner).push(world.clock.updatedAt, row);
  };
  body.onInsert(note);
  body.onUpdate(note);
  body.onDelete(({ owner }) => trails.delete(owner));
  await world.subscribe(body);

  return (time = world.clock.renderTime(delayMs)) =>
    Array.from(trails, ([owner, trail]) => {
      const own = owner === world.identity && body.predicted.get(owner);
      const { from, to, fraction } = trail.at(time);
      const between = (axis) => from[axis] + (to[axis] - from[axis]) * fraction;
      return own || { owner, x: between("x"), y: between("y") };
    });
}

/** Resolves with the first answer that `look` has, now or after an update. */
export function until(world, look) {
  return new Promise((resolve) => {
    const check = () => {
      const found = look();
      if (!found) return;
      stop();
      resolve(found);
    };
    const stop = world.onUpdate(check);
    check();
  });
}
