import assert from "node:assert/strict";
import { test } from "node:test";
import { OWNER } from "@reprise/module";
import { START, testPlayer, TestWorld } from "@reprise/module/testing";
import * as game from "../src/index.js";

const [ANN, BOB] = [testPlayer(0x1a), testPlayer(0x2b)];

test("hooks run as a world begins and as players come and go", async () => {
  const world = await TestWorld.start(game);
  await world.connect(ANN);
  await world.connect(BOB);

  await world.disconnect(BOB);
  await world.call(OWNER, game.ban, { who: ANN });

  const [first, second] = await world.rows(game.notes);
  assert.deepEqual([first?.text, second], ["init", { id: 2n, owner: BOB, text: "left" }]);
  assert.equal(await world.isConnected(ANN), false);
  await assert.rejects(world.connect(ANN), /you are banned/);
});

test("`onConnect` sees the account of a player who has signed in", async () => {
  const world = await TestWorld.start(game);
  const claims = [{ name: "tier", value: "gold" }];
  await world.signIn(ANN, { issuer: "steam", subject: "76", claims, guest: BOB });

  await world.connect(ANN);

  const seen = `{ issuer: "steam", subject: "76", claims: [{ name: "tier", value: "gold" }], guest: "${BOB}" }`;
  assert.equal((await world.logs())[0]?.message, seen);
  await world.connect(BOB);
  assert.deepEqual(await world.logs(), []);
});

test("a typed refusal reaches the caller as its variant's name", async () => {
  const world = await TestWorld.start(game);

  const { kind, message } = await world.fail(ANN, game.knock, {
    plain: { times: 1 },
    manner: "soft",
  });

  assert.deepEqual([kind, message], ["Error", "Locked"]);
});

test("an invariant that does not hold fails the check", async () => {
  const world = await TestWorld.start(game);
  await world.checkInvariants();

  for (const who of [ANN, BOB]) await world.call(OWNER, game.ban, { who });

  await assert.rejects(world.checkInvariants(), /too many bans/);
});

test("a call that fails keeps its log lines and loses its events", async () => {
  const world = await TestWorld.start(game);

  await world.call(ANN, game.shout, { text: "hé🦉" });
  assert.deepEqual(await world.events(game.shouts), [{ text: "hé🦉" }]);
  await world.fail(ANN, game.shout, { text: "" });

  assert.deepEqual(await world.events(game.shouts), []);
  const message = 'shouted { text: "", times: [1n] }';
  assert.deepEqual(await world.logs(), [{ level: "warn", reducer: "shout", message }]);
});

test("a call knows its caller and its time, and nothing of earlier calls", async () => {
  const world = await TestWorld.start(game);
  await world.connect(BOB);
  await world.wait(5000n);

  const [ann, bob] = [await world.call(ANN, game.context), await world.call(BOB, game.context)];

  const common = { time: START + 5000n, now: Number(START / 1000n) + 5, calls: 1 };
  assert.deepEqual(ann, { ...common, caller: ANN, hasSession: false });
  assert.deepEqual(bob, { ...common, caller: BOB, hasSession: true });
});

test("random numbers follow from the seed, and differ between calls", async () => {
  const rolls = async (seed: number) => {
    const world = await TestWorld.start(game);
    await world.setSeed(seed);
    return [await world.call(ANN, game.roll), await world.call(ANN, game.roll)] as const;
  };

  const [first, second] = await rolls(1);

  assert.deepEqual(await rolls(1), [first, second]);
  assert.notEqual(first.fraction, second.fraction);
  assert.notEqual(first.fraction, (await rolls(2))[0].fraction);
  assert.deepEqual(new Set(first.dice), new Set([-2, -1, 0, 1, 2, 3]));
  assert.equal(first.bytes.length, 7);
});

test("the generator is ChaCha12", async () => {
  // The published keystream for a key and a nonce of zeros begins with these bytes.
  const expected = Buffer.from("9bf49a6a0755f953", "hex").readBigUInt64LE();
  const world = await TestWorld.start(game);

  assert.equal(await world.call(ANN, game.keystream), Number(expected >> 11n) / 2 ** 53);
});
