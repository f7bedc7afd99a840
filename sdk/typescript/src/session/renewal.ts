// Asking the game for another token, when the one that has been in use is refused.

import { TOKEN_FRESH_MS } from "../limits.js";

/** How long to wait before asking again, if the game could not give one. */
const RETRY_MS = 1000;

export class Renewal {
  /** While this holds, there is no token that is worth connecting with. */
  isAwaited = false;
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

  /** Goes on until the game gives a token, since its issuer may be out of reach for a while. */
  async ask(refresh: () => string | Promise<string>, take: (token: string) => void): Promise<void> {
    this.isAwaited = true;
    while (this.isAwaited) {
      try {
        const token = await refresh();
        this.isAwaited = false;
        this.#staleAt = Date.now() + TOKEN_FRESH_MS;
        take(token);
      } catch {
        await new Promise((resume) => setTimeout(resume, RETRY_MS * (1 + Math.random())));
      }
    }
  }
}
