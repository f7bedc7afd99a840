// Callbacks, kept from harming the client that calls them.

/** Removes the callback that it came from. */
export type Unsubscribe = () => void;

export class Signal<Arguments extends unknown[]> {
  #callbacks: ((...values: Arguments) => void)[] = [];

  add(callback: (...values: Arguments) => void): Unsubscribe {
    this.#callbacks = [...this.#callbacks, callback];
    return () => {
      this.#callbacks = this.#callbacks.filter((other) => other !== callback);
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
