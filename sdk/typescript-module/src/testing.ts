// Tests a module from Node, with any test runner.
//
// A `TestWorld` is the state machine and the sandbox that a node runs, with no node around them, so
// budgets, rollback and timers behave as they will in production. The test chooses the caller and the
// seed, and time passes only when it says so. The worlds live in one process of `reprise`.

import { spawn } from "node:child_process";
import type { Socket } from "node:net";
import { resolve } from "node:path";
import { createInterface } from "node:readline";
import { fromJson, toJson } from "./json.js";
import type { Account, Reducer } from "./reducers.js";
import type { AnyTable, Event } from "./tables.js";
import type { Duration, Identity, Timestamp } from "./types.js";

/** When every test world begins. */
export const START: Timestamp = 1_800_000_000_000_000n;

/** The identity of a player for tests. Different numbers give different players. */
export function testPlayer(number: number): Identity {
  return `8${number.toString(16).padStart(31, "0")}`;
}

/** A call that ran and failed. Its message is what the caller would read. */
export class CallFailure extends Error {
  constructor(
    /** `Error` is a refusal, and `Panic` is anything else that was thrown. */
    readonly kind: "Error" | "Panic" | "OutOfBudget" | "TooDeep" | "OutOfMemory" | "Trap",
    message: string,
  ) {
    super(message);
  }
}

export interface LogLine {
  level: "debug" | "info" | "warn" | "error";
  reducer: string;
  message: string;
}

/** A timer whose reducer failed. The world keeps it until it is retried or dropped. */
export interface FailedTimer<Row> {
  row: Row;
  kind: CallFailure["kind"];
  message: string;
}

/** An HTTP call that a reducer has asked for. */
export interface WaitingCall {
  method: string;
  url: string;
  headers: Record<string, string>;
  body: string;
}

export type HttpAnswer =
  | { status: number; body?: string; headers?: Record<string, string> }
  | { refused: string }
  | { unknown: string };

/** One of these is set. An `error` is a mistake in the test, such as an unknown reducer. */
interface Answer {
  value?: unknown;
  failure?: { kind: CallFailure["kind"]; message: string };
  error?: string;
}

/** The process of `reprise test --serve`. It answers each line with a line, in order. */
class Server {
  private readonly child = spawn(process.env.REPRISE_BIN ?? "reprise", ["test", "--serve"], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  private readonly waiting: ((answer: Answer) => void)[] = [];
  private problem: string | undefined;

  constructor() {
    const { child } = this;
    createInterface(child.stdout).on("line", (line) => this.answer(JSON.parse(line)));
    child.stdin.on("error", () => {});
    child.on("error", (error) => this.end(`cannot run \`reprise\`: ${error.message}`));
    child.on("close", () => this.end("`reprise` has stopped"));
    (child.stdin as Socket).unref();
  }

  async ask(request: object): Promise<unknown> {
    const { value, failure, error } = await new Promise<Answer>((settle) => {
      this.waiting.push(settle);
      if (this.problem !== undefined) return this.end(this.problem);
      this.keepNodeAlive(true);
      this.child.stdin.write(`${JSON.stringify(request)}\n`);
    });
    if (failure) throw new CallFailure(failure.kind, failure.message);
    if (error !== undefined) throw new Error(error);
    return value;
  }

  private answer(answer: Answer): void {
    this.waiting.shift()?.(answer);
    this.keepNodeAlive(this.waiting.length > 0);
  }

  private end(problem: string): void {
    this.problem ??= problem;
    while (this.waiting.length > 0) this.answer({ error: this.problem });
  }

  private keepNodeAlive(isNeeded: boolean): void {
    for (const handle of [this.child, this.child.stdout as Socket])
      handle[isNeeded ? "ref" : "unref"]();
  }
}

let server: Server | undefined;

/** A reducer's arguments, which are left out if it takes none. */
type Given<Args> = [Args] extends [void] ? [] : [args: Args];

/** One world, running one module. */
export class TestWorld {
  private constructor(
    private readonly server: Server,
    private readonly id: unknown,
    private exports: object,
  ) {}

  /**
   * Builds a module and publishes it. `exports` is its `src/index.ts`, as `import * as game` gives it.
   * `path` is its folder, or a `.wasm` file such as the release that an upgrade is to start from.
   */
  static start(exports: object, path = "."): Promise<TestWorld> {
    return TestWorld.named("test", exports, path);
  }

  /** The same, for a world that others send messages to. */
  static async named(name: string, exports: object, path = "."): Promise<TestWorld> {
    server ??= new Server();
    const id = await server.ask({ do: "start", name, path: resolve(path) });
    return new TestWorld(server, id, exports);
  }

  /** Carries messages and their outcomes between these worlds until none is left. Those for other worlds wait. */
  static async deliver(...worlds: TestWorld[]): Promise<void> {
    await server?.ask({ do: "deliver", worlds: worlds.map((it) => it.id) });
  }

  /** Upgrades the world to another module, or throws why that failed. It may destroy the tables and the `table.column`s that are named. An entry `reuse:table.column` does what `--reuse` does. */
  async upgrade(exports: object, path = ".", destroy: string[] = []): Promise<void> {
    await this.ask("upgrade", { path: resolve(path), destroy });
    this.exports = exports;
  }

  /** Calls a reducer, and returns its value or throws a `CallFailure`. */
  async call<Args, Result>(
    caller: Identity,
    reducer: Reducer<Args, Result>,
    ...[args]: Given<NoInfer<Args>>
  ): Promise<Result> {
    const name = this.nameOf(reducer);
    const { declaration } = reducer;
    const json = toJson(declaration.args, args ?? {});
    const value = await this.ask("call", { caller, reducer: name, arguments: json });
    return fromJson(declaration.returns, value) as Result;
  }

  /** Calls a reducer that should fail, and returns how it did. */
  async fail<Args>(
    caller: Identity,
    reducer: Reducer<Args, unknown>,
    ...args: Given<NoInfer<Args>>
  ): Promise<CallFailure> {
    try {
      await this.call(caller, reducer, ...args);
    } catch (error) {
      if (error instanceof CallFailure) return error;
      throw error;
    }
    throw new Error("the call succeeded");
  }

  /** Connects a player, or throws if the module turns them away. Their calls are then made in that session. */
  async connect(player: Identity): Promise<void> {
    await this.ask("connect", { player });
  }

  /** Has `onConnect` see this account for a player from now on. Without one, it sees a guest. */
  async signIn(
    player: Identity,
    account: Pick<Account, "issuer" | "subject"> & Partial<Account>,
  ): Promise<void> {
    await this.ask("sign_in", { player, account: { claims: [], guest: null, ...account } });
  }

  /** Disconnects a connected player for good. */
  async disconnect(player: Identity): Promise<void> {
    await this.ask("disconnect", { player });
  }

  /** Whether a player has connected, and neither the test nor the module has ended that session. */
  async isConnected(player: Identity): Promise<boolean> {
    return (await this.ask("is_connected", { player })) === true;
  }

  /** Lets time pass, running each timer at the moment that it is due. */
  async wait(duration: Duration): Promise<void> {
    await this.ask("wait", { micros: Number(duration) });
  }

  /** Decides the random numbers of the calls that follow. */
  async setSeed(seed: number): Promise<void> {
    await this.ask("set_seed", { seed });
  }

  /** Runs every `invariant`, and throws if one fails. */
  async checkInvariants(): Promise<void> {
    await this.ask("check_invariants", {});
  }

  /** A table's rows, in the order of its primary key. */
  rows<Row>(table: AnyTable<Row>): Promise<Row[]> {
    return this.read("rows", table);
  }

  /** The events of one kind from the last call, connection or wait. */
  events<Row>(event: Event<Row>): Promise<Row[]> {
    return this.read("events", event);
  }

  /** The failed timers of one table, from the oldest on. A row that an upgrade could not convert is left out. */
  async failedTimers<Row>({ declaration }: AnyTable<Row>): Promise<FailedTimer<Row>[]> {
    const timers = await this.ask("failed_timers", { table: declaration.name });
    return (timers as FailedTimer<unknown>[]).map((timer) => ({
      ...timer,
      row: fromJson(declaration.row, timer.row) as Row,
    }));
  }

  /** Puts every failed timer back, to fire in the next `wait`, or throws why one had to stay. */
  async retryFailedTimers(): Promise<void> {
    await this.ask("retry_failed_timers", {});
  }

  /** What the last call, connection or wait logged. */
  async logs(): Promise<LogLine[]> {
    return (await this.ask("logs", {})) as LogLine[];
  }

  /** Takes messages from a world, as `reprise messages accept` does. */
  async accept(pattern: string): Promise<void> {
    await this.ask("accept", { pattern });
  }

  /** Refuses the messages that wait for a world, as if there were no such world. */
  async refuseMessages(world: string): Promise<void> {
    await this.ask("refuse_messages", { world });
  }

  /** Sets a setting, or with `null` removes it. */
  async setSetting(name: string, value: string | null): Promise<void> {
    await this.ask("set_setting", { name, value });
  }

  /** Lets reducers name this secret. It has no value, since no reducer could read one. */
  async addSecret(name: string): Promise<void> {
    await this.ask("add_secret", { name });
  }

  /** The HTTP calls that await their outcomes, from the oldest on. */
  async httpCalls(): Promise<WaitingCall[]> {
    return (await this.ask("http_calls", {})) as WaitingCall[];
  }

  /** Gives the oldest of those its outcome. */
  async answerHttp(answer: HttpAnswer): Promise<void> {
    await this.ask("answer_http", { answer });
  }

  /** Runs a webhook reducer as for a delivery whose signature is good, or throws a `CallFailure`. */
  async webhook(
    reducer: Reducer<never>,
    body: string,
    headers: Record<string, string> = {},
  ): Promise<void> {
    await this.ask("webhook", { reducer: this.nameOf(reducer), request: { headers, body } });
  }

  /** The errors of the outcome reducers that have failed. The world keeps those outcomes. */
  async failedOutcomes(): Promise<string[]> {
    return (await this.ask("failed_outcomes", {})) as string[];
  }

  /** Runs those reducers again. */
  async retryFailedOutcomes(): Promise<void> {
    await this.ask("retry_failed_outcomes", {});
  }

  private nameOf(reducer: object): string {
    const name = Object.entries(this.exports).find(([, it]) => it === reducer)?.[0];
    if (name === undefined) throw new Error("the world's module does not export that reducer");
    return name;
  }

  private async read<Row>(
    what: string,
    { declaration }: AnyTable<Row> | Event<Row>,
  ): Promise<Row[]> {
    const rows = (await this.ask(what, { table: declaration.name })) as unknown[];
    return rows.map((row) => fromJson(declaration.row, row) as Row);
  }

  private ask(action: string, details: object): Promise<unknown> {
    return this.server.ask({ do: "act", world: this.id, action: { do: action, ...details } });
  }
}
