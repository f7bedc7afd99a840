// The React hooks, over a client whose answers come in the order that each test chooses.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { act, createElement } from "react";
import { createRoot } from "react-dom/client";
import { useWorld } from "../react/connection.ts";
import { snapshotOf, watch } from "../react/store.ts";
import { Calls } from "../src/session/calls.ts";
import { Signal } from "../src/signal.ts";

// React's `act` opens a channel for each render and never closes it, which would keep Node running.
const channels = [];
globalThis.MessageChannel = class extends MessageChannel {
  constructor() {
    super();
    channels.push(this);
  }
};
// A page that is left open goes on asking a function that never answers.
const roots = [];
afterEach(async () => {
  for (const root of roots.splice(0)) await act(async () => root.unmount());
  for (const channel of channels) channel.port1.close();
});

const SIGNALS = ["Connected", "Disconnected", "Closed", "Update", "ViewLost", "QueryLost"];

class FakeWorld {
  rows = [];
  /** How to answer each `subscribe` that is waiting. */
  requests = [];
  touched = new Signal();

  /** Only the world "open" admits guests. */
  static async connect(options) {
    const token =
      options.token || (options.world === "open" ? "guest" : await options.refreshToken());
    return Object.assign(new FakeWorld(), { options, token });
  }

  constructor() {
    for (const name of SIGNALS) {
      this[name] = new Signal();
      this[`on${name}`] = (callback) => this[name].add(callback);
    }
  }

  result() {
    const on = (callback) => this.touched.add(callback);
    return {
      onInsert: on,
      onUpdate: on,
      onDelete: on,
      [Symbol.iterator]: () => this.rows.values(),
    };
  }

  subscribe = () => new Promise((resolve) => this.requests.push(resolve));
  async unsubscribe() {}
  calls = new Calls();
  holdCalls = () => this.calls.hold();
  outcomes = [];

  close() {
    this.sendCalls();
    this.calls.giveUpAll();
  }

  call() {
    const attempt = { reducer: "buy", packed: new Uint8Array() };
    const settle = ({ outcome }) => this.outcomes.push(outcome);
    this.calls.add({ ...attempt, deadline: Infinity, repack: () => attempt, settle });
  }

  /** Returns how many went. */
  sendCalls() {
    return [...this.calls.messages(0)].length;
  }

  move(rows, missedEvents = false) {
    if (rows.length + this.rows.length > 0) this.touched.emit();
    this.rows = rows;
    this.Update.emit({ missedEvents });
  }

  async answer(rows) {
    this.requests.shift()();
    this.move(rows);
    await sleep(0);
  }
}

/** Returns a function that renders `useWorld` with some options, and gives its world. */
function mount() {
  Object.assign(globalThis, {
    window: { HTMLIFrameElement: class {} },
    IS_REACT_ACT_ENVIRONMENT: true,
  });
  const ownerDocument = { nodeType: 9, addEventListener() {} };
  const root = createRoot({ nodeType: 1, tagName: "DIV", ownerDocument, addEventListener() {} });
  roots.push(root);
  let world;
  function Page(options) {
    ({ world } = useWorld(FakeWorld, options));
    return null;
  }
  return async (options) => {
    await act(async () => root.render(options ? createElement(Page, options) : null));
    return world;
  };
}

let signed = 0;
const jwt = (sub) => `head.${btoa(JSON.stringify({ sub, number: signed++ }))}.${sub}`;

test("a client asks the newest `refreshToken`", async () => {
  const render = mount();
  const world = await render({ token: "first", refreshToken: () => "old" });

  assert.equal(await render({ token: "first", refreshToken: () => "new" }), world);
  assert.equal(await world.options.refreshToken(), "new");
});

test("a page that signs in by `refreshToken` alone connects again for another player", async () => {
  const render = mount();
  await render({ refreshToken: () => jwt("ann") });

  assert.match((await render({ refreshToken: () => jwt("bob") })).token, /bob$/);
});

test("it keeps its connection if a new function speaks for the same player", async () => {
  const render = mount();
  const world = await render({ refreshToken: () => jwt("ann") });

  assert.equal(await render({ refreshToken: () => jwt("ann") }), world);
});

/** Renders until the page is connected as Bob, and says whether it came to be. */
async function becomesBob(render, more = {}) {
  const refreshToken = () => jwt("bob");
  for (let turn = 0; turn < 25; turn++) {
    if ((await render({ ...more, refreshToken }))?.token.endsWith("bob")) return true;
    await act(() => sleep(20));
  }
  return false;
}

test("a function that never answers does not keep the former player connected", async () => {
  const render = mount();
  await render({ refreshToken: () => jwt("ann") });
  await render({ refreshToken: () => new Promise(() => {}) });

  assert.ok(await becomesBob(render));
});

/** Ann is connected, and the page calls a reducer while its new function has yet to answer. */
async function callDuringSignIn(player, meanwhile = () => {}) {
  const render = mount();
  const world = await render({ refreshToken: () => jwt("ann") });
  let answer;
  const token = new Promise((resolve) => (answer = resolve));
  await render({ refreshToken: () => token });
  world.call();
  assert.equal(world.sendCalls(), 0);
  await meanwhile(render);
  await act(async () => answer(jwt(player)));
  return world;
}

test("a call that is made while another player signs in never runs as the former", async () => {
  assert.deepEqual((await callDuringSignIn("bob")).outcomes, ["refused"]);
});

test("such a call is sent once the new function has named the same player", async () => {
  assert.equal((await callDuringSignIn("ann")).sendCalls(), 1);
});

test("a page that leaves before that answer still sends the call, unless it is another's", async () => {
  for (const [player, outcome] of Object.entries({ ann: "unknown", bob: "refused" })) {
    const world = await callDuringSignIn(player, (render) => render());
    while (world.outcomes.length === 0) await sleep(5);

    assert.deepEqual(world.outcomes, [outcome]);
  }
});

test("a call is refused if its function names no one before the former player is back", async () => {
  for (const other of [() => new Promise(() => {}), () => assert.fail("login required")]) {
    const render = mount();
    const world = await render({ refreshToken: () => jwt("ann") });
    await render({ refreshToken: other });
    world.call();
    const back = { refreshToken: () => jwt("ann") };
    await render(back);
    world.call();

    let sent = 0;
    while (sent === 0) {
      await act(() => sleep(20));
      sent = world.sendCalls();
    }

    assert.deepEqual([world.outcomes, sent], [["refused"], 1]);
    assert.equal(await render(back), world);
  }
});

test("so is one whose function was passed over, after one that named no one", async ({ mock }) => {
  const [later, pauses] = [setTimeout, []];
  for (const other of [() => new Promise(() => {}), () => assert.fail("login required")]) {
    const render = mount();
    const world = await render({ refreshToken: () => jwt("ann") });
    const timers = mock.method(globalThis, "setTimeout", (callback, milliseconds) =>
      milliseconds === 100 ? pauses.push(callback) : later(callback, milliseconds),
    );
    await render({ refreshToken: () => other() });
    await render({ refreshToken: () => other() });
    world.call();
    await render({ refreshToken: () => jwt("ann") });
    timers.mock.restore();
    for (const end of pauses.splice(0)) end();

    while (world.outcomes.length + world.sendCalls() === 0) await act(() => sleep(20));

    assert.deepEqual(world.outcomes, ["refused"]);
  }
});

/** The page goes back to Ann, whose function answers before the one under which the call was made. */
async function annIsBack(render) {
  let isAsked = false;
  const refreshToken = () => {
    isAsked = true;
    return jwt("ann");
  };
  const world = await render({ refreshToken });
  while (!isAsked) await act(() => sleep(5));
  assert.equal(world.sendCalls(), 0);
}

test("a call waits for its own function, although a later one has answered", async () => {
  assert.deepEqual((await callDuringSignIn("bob", annIsBack)).outcomes, ["refused"]);
  assert.equal((await callDuringSignIn("ann", annIsBack)).sendCalls(), 1);
});

test("a page that loads signed in is no guest, although the world admits guests", async () => {
  const refreshToken = () => jwt("ann");

  assert.match((await mount()({ world: "open", refreshToken })).token, /ann$/);
});

test("a page that signs out as it loads makes no call as the former player", async () => {
  const render = mount();
  let answer;
  const token = new Promise((resolve) => (answer = resolve));
  let asked = 0;
  const signedOut = { world: "open", refreshToken: () => (asked++ ? new Promise(() => {}) : "") };
  await render({ world: "open", refreshToken: () => token });
  await render(signedOut);
  await act(async () => answer(jwt("ann")));

  const world = await render(signedOut);
  world.call();

  assert.ok(world.token === "guest" || world.sendCalls() === 0);
});

test("a page's player is a guest until a slow sign-in ends", async () => {
  const render = mount();
  let answer;
  const token = new Promise((resolve) => (answer = resolve));
  const options = { world: "open", refreshToken: () => token };
  while (!(await render(options))) await act(() => sleep(50));
  assert.equal((await render(options)).token, "guest");

  await act(async () => answer(jwt("ann")));

  assert.match((await render(options)).token, /ann$/);
});

test("calls are sent although the function is new at every render", async () => {
  const render = mount();
  const again = () => render({ refreshToken: () => jwt("ann") });
  await again();
  await again();
  (await again()).call();

  while ((await again()).sendCalls() === 0) await act(() => sleep(5));
});

test("a guest who signs in by `refreshToken` is connected again", async () => {
  const render = mount();
  assert.equal((await render({ world: "open" })).token, "guest");

  assert.ok(await becomesBob(render, { world: "open" }));
});

test("a function that makes a new player each time is followed at most once", async () => {
  for (const first of [{ world: "open" }, { refreshToken: () => jwt("ann") }]) {
    const render = mount();
    const players = new Set([(await render(first)).token]);
    for (let turn = 0; turn < 10; turn++) {
      players.add((await render({ ...first, refreshToken: () => jwt(`guest ${signed}`) })).token);
    }
    assert.equal(players.size, first.world ? 1 : 2);
  }
});

test("a page that loads with such a function keeps its guest", async () => {
  const render = mount();
  const again = () => render({ world: "open", refreshToken: () => jwt(`guest ${signed}`) });

  assert.equal(await again(), await again());
});

test("so it keeps its anonymous account, where guests are refused", async () => {
  const render = mount();
  const again = () => render({ refreshToken: () => jwt(`anonymous ${signed}`) });

  assert.equal(await again(), await again());
});

test("a player whose session is restored as the page loads is not taken for anonymous", async () => {
  for (const anonymous of [1, 2]) {
    const render = mount();
    let asked = 0;
    const refreshToken = () => jwt(++asked <= anonymous ? `anonymous ${asked}` : "ann");
    const world = await render({ refreshToken });
    await render({ refreshToken: () => new Promise(() => {}) });

    world.call();

    assert.deepEqual([world.token.endsWith("ann"), world.sendCalls()], [true, 0]);
  }
});

test("a guest's function that has failed for long is still asked every few seconds", async ({
  mock,
}) => {
  const [render, later, waits] = [mount(), setTimeout, []];
  mock.method(globalThis, "setTimeout", (callback, milliseconds = 0) => {
    waits.push(milliseconds);
    return later(callback, milliseconds / 100);
  });
  let asked = 0;
  const options = { world: "open", refreshToken: () => (++asked < 8 ? assert.fail() : jwt("ann")) };

  while (!(await render(options))?.token.endsWith("ann")) await act(() => sleep(20));

  assert.equal(Math.max(...waits), 4000);
});

test("a guest's function that fails is asked ever less often", async ({ mock }) => {
  const [render, later, waits] = [mount(), setTimeout, []];
  mock.method(globalThis, "setTimeout", (callback, milliseconds) => {
    if (milliseconds >= 4000) return waits.push(milliseconds);
    return later(callback, milliseconds);
  });
  let asked = 0;
  await render({ world: "open", refreshToken: () => assert.fail(`${++asked}`) });

  while (waits.length === 0 && asked < 5) await sleep(20);

  assert.equal(asked, 3);
});

test("a player who signs in is asked for soon, although the former function made guests", async () => {
  const render = mount();
  await render({ world: "open" });
  await render({ world: "open", refreshToken: () => jwt(`guest ${signed}`) });

  assert.ok(await becomesBob(render, { world: "open" }));
});

test("a page loses its world while a new function keeps failing", async () => {
  const render = mount();
  const world = await render({ refreshToken: () => jwt("ann") });
  let isSignedIn = false;
  const refreshToken = () => (isSignedIn ? jwt("ann") : assert.fail("login required"));
  const comesToHave = async (wanted) => {
    for (let turn = 0; (await render({ refreshToken })) !== wanted; turn++) {
      assert.ok(turn < 200, "the page stays as it was");
      await act(() => sleep(50));
    }
  };

  await comesToHave(undefined);
  isSignedIn = true;
  await comesToHave(world);
});

test("a new player is connected whichever request for a token fails", async () => {
  for (const failing of [1, 2, 3]) {
    const render = mount();
    await render({ refreshToken: () => jwt("ann") });
    let asked = 0;
    const refreshToken = () => (++asked === failing ? assert.fail() : jwt("bob"));
    for (let turn = 0; !(await render({ refreshToken }))?.token.endsWith("bob"); turn++) {
      assert.ok(turn < 200, `the page gave up at request ${failing}`);
      await act(() => sleep(20));
    }
  }
});

test("a query that is shown again is loading while its former rows leave", async () => {
  const world = new FakeWorld();
  world.rows = ["ore"];
  watch(world, "items", () => {});

  world.move([]);

  assert.equal(snapshotOf(world, "items").isLoading, true);
  await world.answer(["ore"]);
  assert.deepEqual(snapshotOf(world, "items"), {
    rows: ["ore"],
    isLoading: false,
    error: undefined,
  });
});

test("a query is asked for again when the client has forgotten its view", async () => {
  const world = new FakeWorld();
  watch(world, "items", () => {});
  await world.answer(["ore"]);

  world.move([], true);
  world.ViewLost.emit({ isTransient: false });
  await world.answer(["ore"]);

  assert.deepEqual(snapshotOf(world, "items"), {
    rows: ["ore"],
    isLoading: false,
    error: undefined,
  });
});

test("a lost query's error is cleared when it comes back with no rows", async () => {
  const world = new FakeWorld();
  watch(world, "chat", () => {});
  await world.answer([]);
  world.QueryLost.emit("chat", { isTransient: true });

  world.move([], true);
  await world.answer([]);

  assert.equal(snapshotOf(world, "chat").error, undefined);
});
