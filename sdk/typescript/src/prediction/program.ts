// A module for clients, running in this engine's own WebAssembly.
//
// `crates/builder/src/predicted/instrument.rs` has put a page of cards below the module's own memory, and has it
// mark a card for each part that it writes and count its steps. So each call can start from the same memory, as it
// does in a world, and one that loops is stopped.

import { RepriseError } from "../errors.js";
import { PREPARING_STEPS } from "../limits.js";
import { Reader } from "../wire/bytes.js";
import { readSchema, type Schema } from "../wire/schema.js";

/** What `reprise generate` writes as the default export of `predicted.js`. */
export type PredictedReducers = () => Uint8Array<ArrayBuffer>;

/** Ends a prediction that cannot know what the world will do. It is no `Error`, since a stack trace takes long. */
export class GiveUp {
  readonly reason: string;

  constructor(reason: string) {
    this.reason = reason;
  }
}

/** The functions that a module imports, as `crates/types/src/abi.rs` defines them. */
export type Imports = Record<string, (...values: number[]) => unknown>;

const [FORMAT_SECTION, FORMAT] = ["reprise_predicted", 1];
const SCRIPT_SECTION = "reprise_script";
/** Where the module's address 0 is. */
const BASE = 1 << 16;
const CARD_BYTES = 1 << 12;
/** A store marks only the card in which it begins. */
const WIDEST_STORE = 8;
const FINISH_VALUE = 0;
const REASONS: Record<string, string> = {
  seed: "drew a random number",
  budget_left: "asked for its budget",
  session: "asked for its session",
};

export class Program {
  schema: Schema = { tables: [], reducers: [] };
  #memory = new WebAssembly.Memory({ initial: 0 });
  #bytes = new Uint8Array();
  #steps = { value: 0 };
  #run: (reducer: number, inputLength: number) => void = () => {};
  /** Memory and the globals, as every call must find them. */
  #image = new Uint8Array();
  #globals: [WebAssembly.Global, unknown][] = [];
  #input = new Uint8Array();
  /** What the module last gave to `finish`, unless that was an error. */
  #value: Uint8Array | undefined;

  /** `tables` gives the imports that read and write rows. */
  static async load(
    reducers: PredictedReducers,
    tables: (program: Program) => Imports,
  ): Promise<Program> {
    const module = await compile(reducers);
    const program = new Program();
    const known = { ...program.#imports(module), ...tables(program) };
    const imports: Imports = {};
    for (const { name } of WebAssembly.Module.imports(module)) {
      imports[name] = known[name] ?? (() => giveUp(REASONS[name] ?? `used \`${name}\``));
    }
    const { exports } = await WebAssembly.instantiate(module, { reprise_v1: imports });
    try {
      program.#prepare(exports);
    } catch (error) {
      throw badReducers(`could not be started: ${error instanceof GiveUp ? error.reason : error}`);
    }
    return program;
  }

  #imports(module: WebAssembly.Module): Imports {
    const [section = new ArrayBuffer(0)] = WebAssembly.Module.customSections(
      module,
      SCRIPT_SECTION,
    );
    return {
      script: (out = 0, room = 0) => this.writeIfFits(out, room, new Uint8Array(section)),
      input: (out = 0) => this.write(out, this.#input),
      finish: (how, start = 0, length = 0) => {
        this.#value = how === FINISH_VALUE ? this.read(start, length).slice() : undefined;
      },
      panic: (start = 0, length = 0) =>
        giveUp(`panicked: ${new TextDecoder().decode(this.read(start, length))}`),
      // The world does these when it runs the call.
      log() {},
      emit() {},
      end_sessions() {},
    };
  }

  #prepare(exports: WebAssembly.Exports): void {
    this.#memory = exports["memory"] as WebAssembly.Memory;
    this.#steps = exports["steps"] as { value: number };
    this.#run = exports["reprise_call"] as () => void;
    this.#steps.value = PREPARING_STEPS;
    (exports["reprise_prepare"] as () => void)();

    this.#image = this.#current().fill(0, 0, BASE).slice();
    this.#globals = Object.entries(exports)
      .filter((it): it is [string, WebAssembly.Global] => it[0].startsWith("global "))
      .map(([, global]) => [global, global.value]);
    (exports["reprise_describe"] as () => void)();
    this.schema = readSchema(new Reader(this.#value ?? new Uint8Array()));
    this.#reset();
  }

  /** Returns whether the reducer succeeded, or throws `GiveUp`. */
  call(reducer: number, input: Uint8Array<ArrayBuffer>, steps: number): boolean {
    // A reducer that does not call `finish` succeeds.
    this.#input = this.#value = input;
    this.#steps.value = steps;
    try {
      this.#run(reducer, input.length);
      return this.#value !== undefined;
    } catch (error) {
      if (error instanceof GiveUp) throw error;
      return giveUp(this.#steps.value < 0 ? "ran for too long" : `stopped: ${error}`);
    } finally {
      this.#reset();
    }
  }

  /** Counts an import's work against the call's steps. */
  spend(steps: number): void {
    if ((this.#steps.value -= steps) < 0) giveUp("ran for too long");
  }

  /** The bytes are the module's own, and last until it next runs. */
  read(start: number, length: number): Uint8Array {
    return this.#current().subarray(BASE + start, BASE + start + length);
  }

  write(start: number, bytes: Uint8Array): void {
    const memory = this.#current();
    memory.set(bytes, BASE + start);
    const last = Math.floor((start + bytes.length) / CARD_BYTES);
    for (let card = Math.floor(start / CARD_BYTES); card <= last; card++) memory[card] = 1;
  }

  /** Returns the length, whether or not it fits. */
  writeIfFits(start: number, room: number, bytes: Uint8Array): number {
    if (bytes.length <= room) this.write(start, bytes);
    return bytes.length;
  }

  /** Growing the memory empties every earlier view of it. */
  #current(): Uint8Array<ArrayBuffer> {
    if (this.#bytes.length === 0) this.#bytes = new Uint8Array(this.#memory.buffer);
    return this.#bytes;
  }

  #reset(): void {
    const memory = this.#current();
    const cards = memory.subarray(0, memory.length / CARD_BYTES);
    for (let card = cards.indexOf(1); card >= 0; card = cards.indexOf(1, card)) {
      const start = BASE + card * CARD_BYTES;
      while (cards[card]) cards[card++] = 0;
      const end = BASE + card * CARD_BYTES + WIDEST_STORE;
      if (start < this.#image.length) memory.set(this.#image.subarray(start, end), start);
      if (end > this.#image.length) memory.fill(0, Math.max(start, this.#image.length), end);
    }
    for (const [global, value] of this.#globals) global.value = value;
  }
}

async function compile(reducers: PredictedReducers): Promise<WebAssembly.Module> {
  let module: WebAssembly.Module;
  try {
    module = await WebAssembly.compile(reducers());
  } catch (error) {
    throw badReducers(`could not be compiled: ${error}`);
  }
  const [format] = WebAssembly.Module.customSections(module, FORMAT_SECTION);
  if (!format) throw badReducers("are not a module for clients");
  if (new Uint8Array(format)[0] !== FORMAT) throw badReducers("are for another release's client");
  return module;
}

function badReducers(problem: string): RepriseError {
  const advice = "`predict` takes the default export of `predicted.js`, from `reprise generate`";
  return new RepriseError("bad_module", `the reducers to predict ${problem}; ${advice}`);
}

function giveUp(reason: string): never {
  throw new GiveUp(reason);
}
