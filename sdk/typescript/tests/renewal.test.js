// Waiting for a game's function that gives tokens, when its answer never comes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { SignIn } from "../react/sign-in.ts";
import { Renewal } from "../src/session/renewal.ts";

/** Returns a function that lets the waits end, or those up to some length. */
function stopTime(mock) {
  const timers = new Map();
  mock.method(globalThis, "setTimeout", (callback, milliseconds, ...rest) => {
    const timer = {};
    timers.set(timer, [milliseconds, () => callback(...rest)]);
    return timer;
  });
  mock.method(globalThis, "clearTimeout", (timer) => timers.delete(timer));
  return async (longest = Infinity) => {
    await settle();
    for (const [timer, [milliseconds, ring]] of [...timers].sort((a, b) => a[1][0] - b[1][0])) {
      if (milliseconds <= longest && timers.delete(timer)) ring();
    }
    await settle();
  };
}

/** A function whose first call never answers. */
function losingOne(token) {
  let calls = 0;
  return () => (calls++ ? token : new Promise(() => {}));
}

test("the client asks again, and takes whichever answer comes first", async ({ mock }) => {
  const wait = stopTime(mock);
  for (const first of [0, 1]) {
    const [renewal, answers, taken] = [new Renewal(), [], []];
    renewal.ask(
      () => new Promise((answer) => answers.push(answer)),
      (token) => taken.push(token),
    );
    await wait();

    answers[first]("first");
    answers[1 - first]("second");
    await wait();

    assert.deepEqual([taken, answers.length, renewal.isAwaited], [["first"], 2, false]);
  }
});

test("a page's first request is not waited for a second time", async ({ mock }) => {
  const wait = stopTime(mock);
  const signIn = new SignIn({ refreshToken: losingOne("ann") }, false, () => {});
  void signIn.begin();
  await wait();
  void signIn.refresh();

  assert.equal(await Promise.race([signIn.refresh(), settle()]), "ann");
});

test("a page whose player has changed asks again", async ({ mock }) => {
  const wait = stopTime(mock);
  const token = new SignIn({ refreshToken: losingOne("bob") }, false, () => {}).insist();

  await wait();

  assert.equal(await Promise.race([token, settle()]), "bob");
});

test("so does a page whose calls wait for its newest function", async ({ mock }) => {
  const wait = stopTime(mock);
  const signIn = new SignIn({ refreshToken: () => "ann" }, false, () => {});
  let holds = 0;
  const holdCalls = () => {
    holds++;
    return () => holds--;
  };
  await signIn.begin();
  signIn.guard({ holdCalls }, () => {});
  signIn.follow(losingOne("ann"));
  void signIn.check();
  assert.equal(holds, 1);

  await wait();

  assert.equal(holds, 0);
});

test("a request that fails after it has been repeated is not repeated again", async ({ mock }) => {
  const [wait, failures] = [stopTime(mock), []];
  const signIn = new SignIn({ refreshToken: () => "ann" }, false, () => {});
  await signIn.begin();
  signIn.guard({ holdCalls: () => () => {} }, () => {});
  signIn.follow(() => new Promise((_, fail) => failures.push(fail)));
  void signIn.check();
  await wait();

  failures[0]();
  await wait(5000);

  assert.equal(failures.length, 2);
});
