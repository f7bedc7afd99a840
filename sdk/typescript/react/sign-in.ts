// The page's newest `refreshToken`, and whether it still speaks for the player who is connected.
//
// A page's function is usually new at each render, so only the tokens that it gives can tell.

import type { Options } from "@reprise/client";

type Refresh = Options["refreshToken"];

/** The least time between two checks, so that a function which causes a render does not spin. */
const CHECK_PAUSE_MS = 100;
/** How long to wait before asking again, if a function has failed. */
const RETRY_MS = 1000;

export class SignIn {
  readonly #onOtherPlayer: () => void;
  #newest: Refresh;
  /** The latest function that there has been no reason to check, or that is being checked. */
  #checked: Refresh;
  /** Who has been signed in by a function. A guest has not. */
  #player: string | undefined;
  #isPausing = false;
  /** A token in the options stands for its player, and leaves nothing to check. */
  #isWatching: boolean;

  constructor({ token, refreshToken }: Options, onOtherPlayer: () => void) {
    this.#isWatching = !token;
    this.#newest = this.#checked = refreshToken;
    this.#onOtherPlayer = onOtherPlayer;
  }

  /** What the client is given as its `refreshToken`. */
  readonly refresh = async (): Promise<string> => {
    const by = this.#newest;
    const token = (await by?.()) ?? "";
    if (this.#player === undefined) [this.#player, this.#checked] = [playerOf(token), by];
    void this.#check();
    return token;
  };

  follow(newest: Refresh): void {
    this.#newest = newest;
    void this.#check();
  }

  end(): void {
    this.#isWatching = false;
  }

  /** It does not wait for an earlier function, which may never answer. */
  async #check(isRetry = false): Promise<void> {
    const by = this.#newest;
    if (!this.#isWatching || this.#isPausing || (this.#checked === by && !isRetry)) return;
    [this.#checked, this.#isPausing] = [by, true];
    setTimeout(() => {
      this.#isPausing = false;
      void this.#check();
    }, CHECK_PAUSE_MS);
    try {
      const player = playerOf((await by?.()) ?? "");
      if (player !== (this.#player ?? "") && this.#isWatching) this.#onOtherPlayer();
    } catch {
      // Its issuer may be out of reach.
      setTimeout(() => by === this.#newest && this.#check(true), RETRY_MS);
    }
  }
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
