// Callbacks, kept from harming the client that calls them.

/** Removes the callback that it came from. */
export type Unsubscribe = () => void;

export class Signal<Arguments extends unknown[]> {
  #callbacks: ((...values: Arguments) => void)[] = [];

  add(callback: (...values: Arguments) => void): Unsubscribe {
    // One function may be added twice, and each is then removed by itself.
    const own = (...values: Arguments) => callback(...values);
    this.#callbacks = [...this.#callbacks, own];
    return () => {
      this.#callbacks = this.#callbacks.filter((other) => other !== own);
    };
  }

  /** What a callback throws is thrown again later, as from any event handler. */
  emit(...values: Arguments): void {
    for (const callback of this.#callbacks) {
      try {
        callback(...values);
      } catch (error) {
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }
}
