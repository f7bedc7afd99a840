// Turns a node's compressed frames into plain ones. crates/types/src/protocol/compression has the format.

import { malformed, type RepriseError } from "../errors.js";
import { MAX_DECOMPRESSED_BYTES } from "../limits.js";
import { Reader, Writer } from "./bytes.js";

const [SLOTS, SLOT_BYTES] = [249, 48];
const [REMASK, FILL, COPY, LITERAL, DELTA, MESSAGES, UPDATE] = [249, 250, 251, 252, 253, 254, 255];
const UPDATE_MESSAGE = 1;

interface Slot {
  bytes: Uint8Array;
  /** The bytes that its mask names, in the order in which they are sent. */
  places: number[];
}

/** Must be given each frame of one socket, in order. */
export class Decompressor {
  readonly #slots: Slot[] = [];
  #nextSlot = 0;
  #position = 0;

  /** A plain frame is returned as it is. */
  expand(frame: Uint8Array): Uint8Array {
    if (frame[0] !== MESSAGES && frame[0] !== UPDATE) return frame;
    const [reader, out] = [new Reader(frame), new Writer()];
    let delta: Writer | undefined;

    while (reader.remaining > 0) {
      const item = reader.byte();
      if (item < DELTA) {
        if (!delta) throw badFrame("has a slot outside a delta");
        delta.raw(item === LITERAL ? reader.bytes() : this.#change(item, reader));
      } else {
        if (delta) out.bytes(delta.finish());
        delta = item === MESSAGES ? undefined : new Writer();
        if (item === MESSAGES) out.raw(reader.bytes());
        if (item === UPDATE) {
          this.#position += reader.uint();
          if (!Number.isSafeInteger(this.#position)) throw badFrame("has too high a position");
          out.byte(UPDATE_MESSAGE).uint(this.#position);
        }
      }
      const length = out.length + (delta?.length ?? 0);
      if (length > MAX_DECOMPRESSED_BYTES) throw badFrame("comes to too much");
    }
    return (delta ? out.bytes(delta.finish()) : out).finish();
  }

  #change(item: number, reader: Reader): Uint8Array {
    const slot = this.#find(item, reader);
    if (item >= REMASK) slot.places = placesOf(reader.uint(), slot.bytes.length);
    for (const place of slot.places) slot.bytes[place] = reader.byte();
    return slot.bytes;
  }

  #find(item: number, reader: Reader): Slot {
    const operand = item < REMASK ? item : reader.byte();
    if (item === FILL) {
      if (operand > SLOT_BYTES) throw badFrame("has a slot that is too long");
      return this.#keep(new Uint8Array(operand));
    }
    const slot = this.#slots[operand];
    if (!slot) throw badFrame("names an empty slot");
    return item === COPY ? this.#keep(slot.bytes.slice()) : slot;
  }

  #keep(bytes: Uint8Array): Slot {
    const slot: Slot = { bytes, places: [] };
    this.#slots[this.#nextSlot] = slot;
    this.#nextSlot = (this.#nextSlot + 1) % SLOTS;
    return slot;
  }
}

/** A mask may have 48 bits, which is too many for JavaScript's shifts. */
function placesOf(mask: number, length: number): number[] {
  if (!(mask < 2 ** length)) throw badFrame("has a mask that reaches beyond its slot");
  const places: number[] = [];
  for (let rest = mask, place = length - 1; rest > 0; rest = Math.floor(rest / 2), place--) {
    if (rest % 2 === 1) places.push(place);
  }
  return places;
}

function badFrame(problem: string): RepriseError {
  return malformed(`a compressed frame ${problem}`);
}
