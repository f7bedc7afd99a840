// The page's newest `refreshToken`, and whether it still speaks for the player who is connected.
//
// A page's function is usually new at each render, so only the tokens that it gives can tell.

import type { Options } from "@reprise/client";

type Refresh = Options["refreshToken"];

/** The least time between two checks, which a page that renders often would otherwise cause each time. */
const CHECK_PAUSE_MS = 1000;

export class SignIn {
  readonly #hasToken: boolean;
  readonly #onOtherPlayer: () => void;
  #newest: Refresh;
  /** Who was signed in by which function, if the options have no token to stand for the player. */
  #known: { player: string; by: Refresh } | undefined;
  #isChecking = false;
  #isOver = false;

  constructor({ token, refreshToken }: Options, onOtherPlayer: () => void) {
    this.#hasToken = Boolean(token);
    this.#newest = refreshToken;
    this.#onOtherPlayer = onOtherPlayer;
  }

  /** What the client is given as its `refreshToken`. */
  readonly refresh = async (): Promise<string> => {
    const by = this.#newest;
    const token = (await by?.()) ?? "";
    if (!this.#hasToken) this.#known ??= { player: playerOf(token), by };
    void this.#check();
    return token;
  };

  follow(newest: Refresh): void {
    this.#newest = newest;
    void this.#check();
  }

  end(): void {
    this.#isOver = true;
  }

  async #check(): Promise<void> {
    const [known, by] = [this.#known, this.#newest];
    if (this.#isOver || this.#isChecking || !known || known.by === by) return;
    this.#isChecking = true;
    try {
      const player = playerOf((await by?.()) ?? "");
      known.by = by;
      if (player !== known.player && !this.#isOver) this.#onOtherPlayer();
    } catch {
      // Its issuer may be out of reach, so it is asked again after the pause.
    }
    setTimeout(() => {
      this.#isChecking = false;
      void this.#check();
    }, CHECK_PAUSE_MS);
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
