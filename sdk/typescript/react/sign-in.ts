// The page's newest `refreshToken`, and whether it still speaks for the player who is connected.
//
// A page's function is usually new at each render, so only the tokens that it gives can tell.

import type { Client, Options } from "@reprise/client";

type Refresh = Options["refreshToken"];

/** The least time between two checks, so that a function which causes a render does not spin. */
const CHECK_PAUSE_MS = 100;
/** How long to wait before asking again, if a function has failed. */
const RETRY_MS = 1000;
/** While no one is signed in, that wait doubles up to this. */
const MAX_RETRY_MS = 4000;
/** How long a page waits for its function as it loads or leaves, or while that fails. */
const PATIENCE_MS = 3000;
/** How long calls wait for a function's answer before it is asked again. A late one still counts. */
const ANSWER_MS = 10_000;

/** The calls that were made while one function was the newest. */
interface Hold {
  release(refusal?: string): void;
  /**
   * The functions that have yet to name the connected player: that one, or if it is passed over, those that are
   * asked just before it and just after.
   */
  awaits: number[];
  /** Whether that one has been asked or passed over. */
  isChecked: boolean;
  hasFailed: boolean;
}

export class SignIn {
  readonly #onOtherPlayer: (isMinted: boolean) => void;
  /** The page's functions are numbered in the order in which they came. */
  #newest: { refresh: Refresh; number: number };
  /** The latest function that there has been no reason to check, or that is being checked. */
  #checked = 0;
  /** The latest that is known to speak for the connected player. */
  #confirmed = 0;
  /** For each function whose calls are not yet known to be that player's. */
  readonly #holds = new Map<number, Hold>();
  #client: Pick<Client, "holdCalls"> | undefined;
  /** Who has been signed in by a function. A guest has not. */
  #player: string | undefined;
  /** Whether that function makes a new player each time, as one that asks for a guest does. */
  #isMinted: boolean;
  /** The answer of a function that was asked as the page loaded, until it comes or is first waited for. */
  #first: Promise<string> | undefined;
  #isPausing = false;
  /** How many checks there have been. Only the last is repeated, or slow failures would multiply. */
  #checks = 0;
  #retryMs = RETRY_MS;
  /** Runs from the first failure of a function for which calls wait. */
  #doubt: ReturnType<typeof setTimeout> | undefined;
  #onDoubt: (isInDoubt: boolean) => void = () => {};
  /** A token in the options stands for its player, and leaves nothing to check. */
  #isWatching: boolean;

  constructor(
    { token, refreshToken }: Options,
    isMinted: boolean,
    onOtherPlayer: (isMinted: boolean) => void,
  ) {
    this.#isMinted = isMinted;
    this.#isWatching = !token;
    this.#newest = { refresh: refreshToken, number: 0 };
    this.#onOtherPlayer = onOtherPlayer;
  }

  /** What the client is given as its `refreshToken`. */
  readonly refresh = async (): Promise<string> => {
    const { refresh, number } = this.#newest;
    const first = number === 0 ? this.#first : undefined;
    this.#first = undefined;
    return this.#accept((await (first ?? refresh?.())) ?? "", number);
  };

  #accept(token: string, number: number): string {
    if (this.#player === undefined) {
      // Any later function has only been found to agree with a guest.
      [this.#player, this.#checked, this.#confirmed] = [playerOf(token), number, number];
      // A function that has made players may since have signed one in, which only another answer can tell.
      if (this.#isMinted) this.#checked--;
    }
    void this.check();
    return token;
  }

  /** The token of a player who is signed in as the page loads. If that takes long, a guest may play meanwhile. */
  async begin(): Promise<string | undefined> {
    const { refresh, number } = this.#newest;
    const answer = (async () => (await refresh?.()) ?? "")().finally(() => {
      this.#first = undefined;
    });
    this.#first = answer;
    const token = await soon(answer);
    if (token) {
      // A function that makes a new player each time has signed no one in.
      const again = await soon((async () => refresh?.())());
      this.#isMinted = !!again && playerOf(again) !== playerOf(token);
      return this.#isMinted ? undefined : this.#accept(token, number);
    }
    const recheck = () => this.check(true);
    if (token === undefined) void answer.then(recheck, () => setTimeout(recheck, RETRY_MS));
    return undefined;
  }

  /** Asks for a token for as long as its issuer is out of reach. */
  async insist(): Promise<string | undefined> {
    let give: (token: string) => void = () => {};
    const given = new Promise<string>((resolve) => {
      give = resolve;
    });
    while (this.#isWatching) {
      const failed = this.refresh().then(give, () => soon(given, RETRY_MS));
      const token = await soon(Promise.race([given, failed]));
      if (typeof token === "string") return token;
    }
    return undefined;
  }

  /** From now on, this client's calls wait whenever it is not known whose they are. `onDoubt` hears if that lasts. */
  guard(client: Pick<Client, "holdCalls">, onDoubt: (isInDoubt: boolean) => void): void {
    [this.#client, this.#onDoubt] = [client, onDoubt];
    this.#holdCalls();
  }

  /** Takes the page's new function, without calling it. */
  follow(refresh: Refresh): void {
    this.#newest = { refresh, number: this.#newest.number + 1 };
    this.#holdCalls();
  }

  /** Closes the connection, once the calls that wait have been found to be its player's or not. */
  async leave(close: () => void): Promise<void> {
    const { refresh, number } = this.#newest;
    const isInDoubt = this.#isWatching && this.#holds.size > 0;
    this.#isWatching = false;
    if (isInDoubt) {
      const token = await soon((async () => refresh?.())());
      if (playerOf(token ?? "") === this.#player) this.#confirm(number);
    }
    close();
  }

  /** Asks the newest function who the player is. It does not wait for an earlier one, which may never answer. */
  async check(isRetry = false): Promise<void> {
    const { refresh, number } = this.#newest;
    if (!this.#isWatching || this.#isPausing || (this.#checked === number && !isRetry)) return;
    this.#checked = number;
    this.#awaitAnswer(number);
    this.#isPausing = true;
    setTimeout(() => {
      this.#isPausing = false;
      void this.check();
    }, CHECK_PAUSE_MS);
    const ask = async () => playerOf((await refresh?.()) ?? "");
    const check = ++this.#checks;
    const askAgain = () =>
      check === this.#checks && number === this.#newest.number && this.check(true);
    const overdue = this.#holds.has(number) ? setTimeout(askAgain, ANSWER_MS) : undefined;
    try {
      const player = await ask();
      if (player === this.#player) this.#affirm(number);
      if (!this.#isWatching) return;
      if (player === this.#player) this.#isMinted = false;
      if (player === (this.#player ?? "")) return this.#confirm(number);
      const isMinted = (await ask()) !== player;
      if (!this.#isWatching) return;
      if (isMinted && (this.#isMinted || !this.#player)) return this.#confirm(number);
      this.#isWatching = false;
      this.#onOtherPlayer(isMinted);
    } catch {
      // Its issuer may be out of reach, or the player may have signed out.
      for (const hold of this.#holds.values()) hold.hasFailed ||= hold.awaits.includes(number);
      if (this.#holds.has(number) && number > this.#confirmed)
        this.#doubt ??= setTimeout(() => this.#onDoubt(true), PATIENCE_MS);
      // A guest's function may fail until they sign in, and no call waits for it.
      this.#retryMs =
        isRetry && !this.#player ? Math.min(2 * this.#retryMs, MAX_RETRY_MS) : RETRY_MS;
      setTimeout(askAgain, this.#retryMs);
    } finally {
      clearTimeout(overdue);
    }
  }

  /** A guest plays on while signing in, which may take long or never end. */
  #holdCalls(): void {
    const { number } = this.#newest;
    const isSignedIn = this.#player && !this.#isMinted;
    if (this.#isWatching && isSignedIn && this.#client && number > this.#confirmed) {
      const before = this.#holds.get(this.#checked);
      this.#holds.set(number, {
        release: this.#client.holdCalls(),
        awaits: before ? [this.#checked] : [],
        isChecked: false,
        hasFailed: !!before?.hasFailed,
      });
      if (this.#checked === number) this.#awaitAnswer(number);
    }
  }

  /** This function is asked, and those since the last check are passed over. */
  #awaitAnswer(number: number): void {
    for (const [since, hold] of this.#holds) {
      if (hold.isChecked || since > number) continue;
      if (since === number) [hold.awaits, hold.hasFailed] = [[], false];
      hold.awaits.push(number);
      hold.isChecked = true;
    }
  }

  /** This function has named the connected player. */
  #affirm(number: number): void {
    for (const hold of this.#holds.values())
      hold.awaits = hold.awaits.filter((it) => it !== number);
    this.#release((hold) => hold.isChecked && hold.awaits.length === 0);
  }

  #confirm(number: number): void {
    if (number <= this.#confirmed) return;
    clearTimeout(this.#doubt);
    [this.#confirmed, this.#doubt] = [number, undefined];
    this.#onDoubt(false);
    this.#awaitAnswer(number);
    this.#affirm(number);

    // An earlier function that has named no one may have been another player's, or that of a sign-out.
    const refusal = "it is not known who was signed in when the call was made";
    this.#release((hold, since) => since < number && hold.hasFailed, refusal);
    if ([...this.#holds.keys()].some((since) => since < number)) {
      setTimeout(() => this.#release((_, since) => since < number, refusal), PATIENCE_MS);
    }
  }

  #release(isDue: (hold: Hold, since: number) => boolean, refusal?: string): void {
    for (const [since, hold] of this.#holds) {
      if (isDue(hold, since) && this.#holds.delete(since)) hold.release(refusal);
    }
  }
}

/** Its value, unless it fails or takes too long. */
function soon<Value>(answer: Promise<Value>, withinMs = PATIENCE_MS): Promise<Value | undefined> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve(undefined), withinMs);
    void answer.then(resolve, () => resolve(undefined)).finally(() => clearTimeout(timer));
  });
}

/** A JWT's issuer and subject. Any other token stands for its player as it is. */
function playerOf(token: string): string {
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const { iss, sub } = JSON.parse(atob(payload));
    return sub === undefined ? token : JSON.stringify([iss, sub]);
  } catch {
    return token;
  }
}
