// Asking the game for another token, when the one that has been in use is refused.

import { TOKEN_FRESH_MS } from "../limits.js";

/** How long to wait before asking again, if the game could not give one. */
const RETRY_MS = 1000;
/** How long an answer is awaited before asking again. It doubles up to the second, since the player may be signing in. */
const [FIRST_PATIENCE_MS, MAX_PATIENCE_MS] = [10_000, 80_000];

/** The wait for one token. */
interface Asking {
  /** When it ends, the game is asked again. */
  timer?: ReturnType<typeof setTimeout>;
}

export class Renewal {
  /** While this holds, there is no token that is worth connecting with. */
  get isAwaited(): boolean {
    return this.#asking !== undefined;
  }

  #asking: Asking | undefined;
  /** When a refusal begins to call for another token. The calendar's time counts a device's sleep too. */
  #staleAt = -Infinity;

  welcomed(): void {
    this.#staleAt = -Infinity;
  }

  /** Returns whether to ask the game. A player whose token is refused while it is fresh is shut out. */
  refused(): boolean {
    const isStale = Date.now() >= this.#staleAt;
    this.#staleAt = Infinity;
    return isStale;
  }

  /** Goes on until the game gives a token, since its issuer may be out of reach for a while. A late answer counts too. */
  ask(refresh: () => string | Promise<string>, take: (token: string) => void): void {
    const asking: Asking = {};
    this.#asking = asking;
    const attempt = async (patience: number): Promise<void> => {
      const timer = setTimeout(attempt, patience, Math.min(2 * patience, MAX_PATIENCE_MS));
      asking.timer = timer;
      try {
        const token = await refresh();
        if (this.#asking !== asking) return;
        this.stop();
        this.#staleAt = Date.now() + TOKEN_FRESH_MS;
        take(token);
      } catch {
        if (this.#asking !== asking || asking.timer !== timer) return;
        clearTimeout(timer);
        asking.timer = setTimeout(attempt, RETRY_MS * (1 + Math.random()), patience);
      }
    };
    void attempt(FIRST_PATIENCE_MS);
  }

  stop(): void {
    clearTimeout(this.#asking?.timer);
    this.#asking = undefined;
  }
}
