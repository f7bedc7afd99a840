// Reading and writing the pieces that both messages and packed values are made of.

import { malformed } from "../errors.js";

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
const encoder = new TextEncoder();
const HEX_PAIRS = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function utf8(text: string): Uint8Array {
  return encoder.encode(text);
}

/** Whether it has half of a surrogate pair, which UTF-8 cannot hold. */
export function isBroken(text: string): boolean {
  return /\p{Surrogate}/u.test(text);
}

export function hex(bytes: Uint8Array): string {
  let text = "";
  for (const byte of bytes) text += HEX_PAIRS[byte];
  return text;
}

export class Reader {
  readonly view: DataView;
  readonly #bytes: Uint8Array;
  #offset = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get remaining(): number {
    return this.#bytes.length - this.#offset;
  }

  /** Moves past some bytes, and returns where they start in `view`. */
  skip(count: number): number {
    if (count > this.remaining) throw malformed("a message is cut short");
    this.#offset += count;
    return this.#offset - count;
  }

  take(count: number): Uint8Array {
    return this.#bytes.subarray(this.skip(count), this.#offset);
  }

  byte(): number {
    return this.view.getUint8(this.skip(1));
  }

  bool(): boolean {
    return this.byte() !== 0;
  }

  /** For counts and positions, which stay far below 2^53. */
  uint(): number {
    let value = 0;
    for (let scale = 1; ; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
  }

  bigUint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 128n; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 127) << shift;
      if (byte < 128) return value;
    }
    throw malformed("a number is too long");
  }

  bytes(): Uint8Array {
    return this.take(this.uint());
  }

  string(): string {
    return decoder.decode(this.bytes());
  }

  option<T>(read: () => T): T | undefined {
    return this.bool() ? read() : undefined;
  }

  list<T>(read: () => T): T[] {
    const length = this.uint();
    if (!(length <= this.remaining)) throw malformed("a list is longer than its message");
    return Array.from({ length }, () => read());
  }

  /** One of a numbered set of cases. */
  oneOf<T>(cases: readonly T[]): T {
    const found = cases[this.uint()];
    if (found === undefined) throw malformed("a message is of an unknown kind");
    return found;
  }
}

export class Writer {
  #bytes = new Uint8Array(64);
  #length = 0;

  get length(): number {
    return this.#length;
  }

  /** Adds room for some bytes, for the caller to fill. */
  reserve(count: number): DataView {
    const start = this.#grow(count);
    return new DataView(this.#bytes.buffer, start, count);
  }

  raw(bytes: Uint8Array): this {
    const start = this.#grow(bytes.length);
    this.#bytes.set(bytes, start);
    return this;
  }

  byte(byte: number): this {
    const start = this.#grow(1);
    this.#bytes[start] = byte;
    return this;
  }

  uint(value: number | bigint): this {
    let rest = BigInt(value);
    for (; rest >= 128n; rest >>= 7n) this.byte(Number(rest & 127n) | 128);
    return this.byte(Number(rest));
  }

  bytes(bytes: Uint8Array): this {
    return this.uint(bytes.length).raw(bytes);
  }

  string(text: string): this {
    return this.bytes(utf8(text));
  }

  option<T>(value: T | undefined, write: (value: T) => void): this {
    this.byte(value === undefined ? 0 : 1);
    if (value !== undefined) write(value);
    return this;
  }

  list<T>(items: readonly T[], write: (item: T) => void): this {
    this.uint(items.length);
    for (const item of items) write(item);
    return this;
  }

  /** Starts again, in the same memory. Giving an array its own takes longer than packing a row. */
  clear(): this {
    this.#length = 0;
    return this;
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.#bytes.subarray(0, this.#length);
  }

  #grow(count: number): number {
    const start = this.#length;
    this.#length += count;
    if (this.#length > this.#bytes.length) {
      const larger = new Uint8Array(this.#length * 2);
      larger.set(this.#bytes);
      this.#bytes = larger;
    }
    return start;
  }
}
