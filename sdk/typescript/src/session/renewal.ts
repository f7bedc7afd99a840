// Asking the game for another token, when the one that has been in use is refused.

/** How long to wait before asking again, if the game could not give one. */
const RETRY_MS = 1000;

export class Renewal {
  /** While this holds, there is no token that is worth connecting with. */
  isAwaited = false;
  /** The game is asked once between two welcomes, so that a player who is shut out is told so. */
  mayAsk = true;

  /** Goes on until the game gives a token, since its issuer may be out of reach for a while. */
  async ask(refresh: () => string | Promise<string>, take: (token: string) => void): Promise<void> {
    [this.isAwaited, this.mayAsk] = [true, false];
    while (this.isAwaited) {
      try {
        const token = await refresh();
        this.isAwaited = false;
        take(token);
      } catch {
        await new Promise((resume) => setTimeout(resume, RETRY_MS * (1 + Math.random())));
      }
    }
  }
}
