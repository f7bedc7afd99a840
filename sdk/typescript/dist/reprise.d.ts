// The Reprise client, bundled from sdk/typescript/src. Apache-2.0. Do not edit.
/** The round trip, and the time that reducers see. Times are milliseconds since 1970, as for `Date`. */
export interface WorldClock {
	/** How long the node takes to answer a ping, once a socket has opened. */
	readonly roundTripMs: number | undefined;
	/** The world's time at the latest update, if the option `timestamps` is on. */
	readonly updatedAt: number | undefined;
	/** The world's time now. It is known once a ping has been answered, or an update has had a timestamp. */
	now(): number | undefined;
	/**
	 * The time to draw others at: `delayMs` before that of an update which comes promptly now. Within a
	 * session it never goes back. Two of the world's ticks make a good delay.
	 */
	renderTime(delayMs: number): number | undefined;
}
declare const ERROR_CODES: readonly [
	"malformed",
	"unsupported_version",
	"too_large",
	"unauthenticated",
	"forbidden",
	"unknown_world",
	"unknown_reducer",
	"bad_arguments",
	"bad_query",
	"query_too_costly",
	"bad_module",
	"key_reused",
	"superseded",
	"session_expired",
	"reducer_failed",
	"throttled",
	"overloaded",
	"unavailable",
	"too_slow",
	"disk_full",
	"unknown",
	"unknown_path",
	"condemned",
	"unknown_node",
	"elsewhere",
	"outdated_client",
	"row_changed",
	"key_expired",
	"nonce_required"
];
/** A code that is newer than this client is `unrecognised`. */
export type ErrorCode = (typeof ERROR_CODES)[number] | "unrecognised";
/** A code for programs, and a message that says what to fix. */
export declare class RepriseError extends Error {
	name: string;
	readonly code: ErrorCode;
	/** When another attempt is worth making, if the node can tell. */
	readonly retryAfterMs: number | undefined;
	constructor(code: ErrorCode, message: string, retryAfterMs?: number);
	/** Whether the same request might succeed later or elsewhere. */
	get isTransient(): boolean;
}
/** What came of a call. */
export type Verdict<Value> = 
/** It ran once, and its effects are durable and in the cache. */
{
	outcome: "committed";
	position: number;
	value: Value;
}
/** It ran once, and was rolled back. The error's message is the reducer's own. */
 | {
	outcome: "failed";
	position: number;
	error: RepriseError;
}
/** It has not run and never will. */
 | {
	outcome: "refused";
	error: RepriseError;
}
/** It ran once or not at all, and the client can no longer find out which. */
 | {
	outcome: "unknown";
	error: RepriseError;
};
/** A call that is not known to have committed. */
export declare class CallError extends RepriseError {
	name: string;
	readonly outcome: "failed" | "refused" | "unknown";
	constructor(outcome: CallError["outcome"], error: RepriseError);
}
/** Removes the callback that it came from. */
export type Unsubscribe = () => void;
declare class Signal<Arguments extends unknown[]> {
	#private;
	add(callback: (...values: Arguments) => void): Unsubscribe;
	/** What a callback throws is thrown again later, as from any event handler. */
	emit(...values: Arguments): void;
}
declare const SCALARS: readonly [
	"bool",
	"u8",
	"u16",
	"u32",
	"u64",
	"i8",
	"i16",
	"i32",
	"i64",
	"f32",
	"f64",
	"string",
	"bytes",
	"identity",
	"timestamp",
	"duration"
];
declare const TRIGGERS: readonly [
	"anyone",
	"owner",
	"timer",
	"init",
	"connect",
	"disconnect",
	"invariant",
	"migration",
	"upgrade",
	"background"
];
type Scalar = (typeof SCALARS)[number];
export type Type = {
	kind: Scalar;
} | {
	kind: "option" | "list";
	inner: Type;
} | {
	kind: "struct" | "enum";
	fields: Field[];
};
/** A column, a parameter, a part of a struct or a variant of an enum. */
export interface Field {
	name: string;
	type: Type;
}
export interface TableSchema {
	name: string;
	kind: "rows" | "events" | "timers";
	visibility: "private" | "public" | "rule";
	/** The condition under which a player sees a row, if there is one. */
	rule?: string | undefined;
	columns: Field[];
	/** The column that the world numbers, if any. */
	autoColumn?: string | undefined;
	/** The primary key first. Events have none. */
	indexes: {
		name: string;
		columns: Field[];
		unique: boolean;
	}[];
}
export interface ReducerSchema {
	name: string;
	trigger: (typeof TRIGGERS)[number];
	parameters: Field[];
	returns: Type;
	/** The work that it may do, unless that is the usual. */
	budgetUs?: number | undefined;
}
export interface Schema {
	tables: TableSchema[];
	reducers: ReducerSchema[];
}
/** The text by which bindings name a type, such as `list<{x: u32, y: u32}>`. */
export declare function describe(type: Type): string;
type Narrower = (value: unknown) => unknown;
/** A row, a struct, or a call's arguments. */
export type Fields = Record<string, unknown>;
declare class RowSet {
	#private;
	readonly name: string;
	/** By key. */
	readonly rows: Map<string, Fields>;
	/** The rows of each query that has the key. */
	readonly holders: Map<string, Set<Map<string, Fields>>>;
	/** The keys that the update in progress has written to. */
	readonly touched: Set<string>;
	/** Each column's type, as the bindings know it. */
	expected: Record<string, string>;
	/** The columns of the primary key, as the bindings know it. */
	expectedKey: string[] | undefined;
	/** For the result of a query that has `EVERY`, when its rows were last known to be so. */
	sampledAt: number | undefined;
	readonly inserted: Signal<[
		row: Fields
	]>;
	readonly updated: Signal<[
		row: Fields,
		before: Fields
	]>;
	readonly deleted: Signal<[
		row: Fields
	]>;
	readonly happened: Signal<[
		event: Fields
	]>;
	constructor(name: string, predict?: (rows: RowSet) => RowSet);
	/** The same rows, as the client's unsettled calls are expected to leave them. */
	get predicted(): RowSet;
	/** What the rows follow, if the world has such a table or the view has such a query. */
	get schema(): TableSchema | undefined;
	set schema(schema: TableSchema | undefined);
	/** Throws unless rows with these columns have all that the bindings promise. Returns what they must go through first. */
	checkFit(columns: Field[]): Narrower | undefined;
	/** Throws if a migration function takes a row that the bindings can read, and changes the type of a column that is used. */
	checkConversion({ tables, reducers }: Schema, isUsed?: (_column: string) => boolean): void;
	/** Throws if a column that is selected now gives a `bigint` where the bindings have a `number`. */
	checkWidening({ tables }: Schema, isSelected: (column: string) => boolean): void;
	/** Throws unless the bindings' key is the one that tells these rows apart. */
	checkKey(key: Field[]): void;
	/** The rows that have these values. */
	matching(values: Fields): Iterable<Fields>;
	replace(key: string, row: Fields | undefined): void;
}
/** Whether a query sees every acknowledged write, or whatever the node's own copy has. */
export type Freshness = "latest" | "local";
/** What a one-off query found, and the position that it read. */
export interface Rows<Row = Fields> {
	position: number;
	columns: Field[];
	rows: Row[];
}
/** What `reprise generate` writes as the default export of `predicted.js`. */
export type PredictedReducers = () => Uint8Array<ArrayBuffer>;
/** The view has moved, and every row's callback has been called. */
export interface Update {
	position: number;
	/** The view had to be reloaded. Its rows are right, but events since the last update are lost. */
	missedEvents: boolean;
}
/** As much of a WebSocket as the client uses. A browser's fits, and so does the `ws` package's. */
export interface Socket {
	binaryType: string;
	addEventListener(type: "open" | "close" | "error", listener: () => void): void;
	addEventListener(type: "message", listener: (event: {
		data: unknown;
	}) => void): void;
	send(frame: Uint8Array<ArrayBuffer>): void;
	close(): void;
}
export type SocketClass = new (url: string) => Socket;
/**
 * How long a node may be silent. The client adds its round trip and a half to the first two, and
 * stretches them after a false alarm.
 */
export interface Patience {
	/** While a reply is owed, the silence after which the client pings. */
	pingAfterMs: number;
	/** The further silence after which it asks another node, and leaves if that has lost this one too. */
	leaveAfterMs: number;
	/** Takes the place of the first while nothing is owed. */
	idleMs: number;
}
/** Where a world is served, and who is asking. */
export interface Options {
	/** The URLs of one or more nodes. The first connection goes to one of them at random. */
	nodes: string[];
	world: string;
	/** A player's token, or an administrator's. If it is missing or empty, the client is a new guest. */
	token?: string | null | undefined;
	/** Gives a fresh token when the one in use is refused. If it throws or takes ten seconds, it is called again. */
	refreshToken?: (() => string | Promise<string>) | undefined;
	/** Whether to use the other nodes that these name, too. It does unless told not to. */
	discover?: boolean;
	/** Whether to ask a node to compress its updates. It does unless told not to. */
	compress?: boolean;
	/**
	 * Whether to ask for the world's time with each update, which `clock.updatedAt` gives. Turn it on to
	 * interpolate. It is off because it takes 2 to 4 bytes of each update: see journal/decisions/world-clock.md.
	 */
	timestamps?: boolean;
	/** The default export of the bindings' `predicted.js`. Each table's `predicted` then shows a call's effects at once. */
	predict?: PredictedReducers | undefined;
	/** Live queries that `connect` loads before it resolves, which takes a round trip less than subscribing afterwards. */
	view?: {
		toString(): string;
	}[] | undefined;
	/**
	 * Is called whenever a node has no room for the player, with how soon the client will ask again.
	 * `connect` then goes on for as long as the nodes keep saying so.
	 */
	onWaiting?: ((reason: RepriseError, retryInMs: number) => void) | undefined;
	patience?: Partial<Patience>;
	/** For where there is no global one, as before Node 22: pass the `ws` package's. */
	WebSocket?: SocketClass;
}
/** How prediction has gone. A call counts by its first prediction. */
export interface PredictionReport {
	/** All the calls that the client has made, of any reducer. */
	readonly calls: number;
	/** Those whose outcome it predicted, which may be a failure. */
	readonly predicted: number;
	/** Why it did not predict the others, such as "gather: read `vein` outside the view", and how often. */
	readonly unpredicted: ReadonlyMap<string, number>;
	/** The rows that are in the layer now. */
	readonly rows: number;
}
/** Stands for the identity of whoever is asking. */
export declare const CALLER: unique symbol;
type Constant<T> = T extends {
	tag: infer Tag;
} ? Tag : T extends string ? T | typeof CALLER : T extends bigint ? bigint | number : T extends boolean | number | Uint8Array ? T : never;
type ConstantOrNull<T> = Constant<T> | Extract<T, null>;
type Operator = "AND" | "OR";
/** Something that is true of some rows. */
export declare class Condition {
	#private;
	/** Takes the name that the query gives the row's table. */
	readonly sql: (alias: string) => string;
	constructor(sql: (alias: string) => string, operator?: Operator);
	/** Throws `bad_arguments` for anything but a condition, such as the result of `===`. */
	static check(value: unknown): Condition;
	and(other: Condition): Condition;
	or(other: Condition): Condition;
	not(): Condition;
}
export declare class Column<T> {
	#private;
	readonly name: string;
	/** The type is unknown if the world has no such column. */
	constructor(name: string, type: Type | undefined);
	/** With `null`, it is `isNull`. */
	eq: (value: ConstantOrNull<T>) => Condition;
	/** With `null`, it keeps the rows that have a value. */
	ne: (value: ConstantOrNull<T>) => Condition;
	lt: (value: Constant<T>) => Condition;
	le: (value: Constant<T>) => Condition;
	gt: (value: Constant<T>) => Condition;
	ge: (value: Constant<T>) => Condition;
	isNull: () => Condition;
	/** Whether it equals one of these. With none, it holds for no row. */
	in: (values: readonly ConstantOrNull<T>[]) => Condition;
}
export type Columns<Row> = {
	readonly [Name in keyof Row]: Column<Row[Name]>;
};
interface Parts {
	conditions: Condition[];
	join?: {
		table: string;
		on: string;
		conditions: Condition[];
	};
	order: string[];
	limit?: number;
}
/** A query at a rate, to subscribe to. Its rows keep their order, and are read by `world.result`. */
export interface Sampled<Row> {
	readonly table: string;
	/** It is never set, and only carries the type of the rows. */
	readonly row?: Row;
	toString(): string;
}
/** Whole rows of one table. A query never changes: each method returns another. */
export declare class Query<Row> {
	#private;
	readonly table: string;
	constructor(rows: RowSet, parts?: Parts);
	/** For the client. SQL gives a row once for each partner, and counts every one against the limit. */
	static fetch<Row>(query: Query<Row>, ask: (sql: string) => Promise<Rows>): Promise<Row[]>;
	/** Keeps the rows for which a condition holds. */
	where(condition: (row: Columns<Row>) => Condition): Query<Row>;
	/** Keeps the rows that have a partner among another query's. Both columns must lead an index. */
	join<Other, T>(partners: Query<Other>, on: (row: Columns<Row>, partner: Columns<Other>) => [
		Column<T>,
		Column<T>
	]): Query<Row>;
	/** Sorts, after any earlier order. In a view, it only says which rows a limit keeps. */
	orderBy(column: keyof Row & string, direction?: "asc" | "desc"): Query<Row>;
	/** Keeps only the first rows. In a view, they are kept up to date. Only another limit may follow it. */
	limit(rows: number): Query<Row>;
	/** Has it run again after each gap, from 50 ms to an hour, if its tables have changed. */
	every(milliseconds: number): Sampled<Row>;
	/** The SQL. */
	toString(): string;
}
/**
 * The rows of one table that are in the view. A change replaces a row, so the objects never change.
 * Callbacks come once the whole update that brought the change is in the cache.
 */
export declare class Table<Row = Fields> extends Query<Row> implements Iterable<Row> {
	#private;
	constructor(rows: RowSet);
	/** The columns and the key that the rows have now, once the client knows them. */
	get schema(): TableSchema | undefined;
	/**
	 * These rows as the client's unsettled calls are expected to leave them, with callbacks of their own.
	 * Without the option `predict`, they are the same rows.
	 */
	get predicted(): this;
	get size(): number;
	/** For the result of a query that has `EVERY`, the position at which its rows were last known to be so. */
	get sampledAt(): number | undefined;
	/** In no particular order, unless they are the result of a query that has `EVERY`. */
	[Symbol.iterator](): Iterator<Row>;
	/** The rows that have these values. Each set of columns gets an index when it is first used. */
	filter(values: Partial<Row>): Row[];
	/** One row that has these values. */
	find(values: Partial<Row>): Row | undefined;
	/** A row came into view. */
	onInsert(callback: (row: Row) => void): Unsubscribe;
	/** A row changed and is still in view, perhaps through another query. */
	onUpdate(callback: (row: Row, before: Row) => void): Unsubscribe;
	/** A row went out of view. */
	onDelete(callback: (row: Row) => void): Unsubscribe;
}
/** The rows of one live query. They are read as a table's are. */
export type LiveResult<Row = Fields> = Iterable<Row> & Pick<Table<Row>, "schema" | "size" | "sampledAt" | "filter" | "find" | "onInsert" | "onUpdate" | "onDelete"> & {
	readonly predicted: LiveResult<Row>;
};
/** A stream of events, which are not kept. */
export declare class Events<Row = Fields> extends Query<Row> {
	#private;
	constructor(rows: RowSet);
	/** Events come in the order of their transactions, each once, however many queries match it. */
	on(callback: (event: Row) => void): Unsubscribe;
}
export interface CallOptions {
	/** When to stop trying. Without it, the client tries until it knows. */
	timeoutMs?: number;
}
/** Runs a reducer once, after this client's earlier calls. */
export interface Reducer<Arguments, Value> {
	/** Resolves once the call's effects are in the cache, or rejects with a `CallError`. */
	(values: Arguments, options?: CallOptions): Promise<Value>;
	/** The same, but never rejects. */
	attempt(values: Arguments, options?: CallOptions): Promise<Verdict<Value>>;
}
/** A typed query, a whole table, or SQL. */
export type LiveQuery = Pick<Query<unknown>, "table" | "toString"> | string;
/**
 * It keeps a local copy of the rows that the player watches, runs each call at most once, and moves
 * to another node when its own fails, without the game having to notice.
 */
export declare class Client {
	#private;
	/** Connects to a world, and resolves once a node has welcomed the client. */
	static connect<Kind extends Client>(this: new (options: Options) => Kind, options: Options): Promise<Kind>;
	/** Use `connect`. */
	constructor(options: Options);
	/** Who the client is, as 32 hexadecimal digits. */
	get identity(): string;
	/** The token that signs in as the same player again. */
	get token(): string;
	/** The URL of the node that the client is connected to, if it is. */
	get node(): string | undefined;
	/** Where the view stands. It goes down only if the cluster has been founded again. */
	get position(): number;
	/** Whether a node is keeping the view up to date. */
	get isLive(): boolean;
	/** The round trip to the node, and the world's clock as far as the client can tell. */
	get clock(): WorldClock;
	/** How many calls have been predicted, and why the others were not, if the option `predict` was given. */
	get prediction(): PredictionReport | undefined;
	/** The world's tables and reducers as they are now, which may be more than the bindings know. */
	get schema(): Schema;
	/** Adds live queries to the view. When this is done, their rows are in the cache. */
	subscribe(...queries: LiveQuery[]): Promise<void>;
	unsubscribe(...queries: LiveQuery[]): Promise<void>;
	/** Makes these the whole view, in one step. Those that are in it already are not loaded again. */
	setView(queries: LiveQuery[]): Promise<void>;
	/** Runs a query once. It sees every write that was acknowledged before, unless it is `local`. */
	query<Row>(query: Query<Row>, freshness?: Freshness): Promise<Row[]>;
	/** The same for any `SELECT`. */
	sql(sql: string, freshness?: Freshness): Promise<Rows>;
	/** A table by name, for a program without bindings. */
	table(name: string): Table;
	/**
	 * The rows of one live query, by its text. Only here are those of a query that names columns or
	 * totals. They are there while the query is in the view. What this returns is kept, with its
	 * callbacks, for as long as the client.
	 */
	result<Row = Fields>(sql: string | Sampled<Row>): LiveResult<Row>;
	/** A stream of events by name, for a program without bindings. */
	eventsOf(name: string): Events;
	/** A reducer by name. Bindings also say what they expect it to take and return. */
	reducer<Arguments = Fields, Value = unknown>(name: string, expected?: string): Reducer<Arguments, Value>;
	/** For `useWorld`: keeps back later calls, until what this returns is called. Given a reason, that refuses them. */
	holdCalls(): (refusal?: string) => void;
	/** For bindings: a table's rows, the type that each of its columns must have, and its key. */
	protected bind(name: string, columns: Record<string, string>, key?: string[]): RowSet;
	/** A node has welcomed the client again. */
	onConnected(callback: (url: string) => void): Unsubscribe;
	/** The node was lost, and the client is looking for another. */
	onDisconnected(callback: (reason: RepriseError) => void): Unsubscribe;
	/** A node has no room for the player just now. The client will ask again by itself. */
	onWaiting(callback: (reason: RepriseError, retryInMs: number) => void): Unsubscribe;
	/** The view has moved, and every row's callback has been called. */
	onUpdate(callback: (update: Update) => void): Unsubscribe;
	/** Predicted rows have changed, and every one's callback has been called. Without `predict`, it is `onUpdate`. */
	onPrediction(callback: () => void): Unsubscribe;
	/**
	 * The view could not be restored, as when a publish has dropped its table. It is now empty.
	 * If the reason is transient and the client goes on, it comes back once a node can load it.
	 */
	onViewLost(callback: (reason: RepriseError) => void): Unsubscribe;
	/**
	 * The view has been restored without a query that the rows do not allow for, such as a sum that
	 * does not fit. If the reason is transient, the query comes back once a node can load it.
	 */
	onQueryLost(callback: (sql: string, reason: RepriseError) => void): Unsubscribe;
	/** The client has stopped for good: because it was asked to, or for this reason. */
	onClosed(callback: (reason: RepriseError | undefined) => void): Unsubscribe;
	/** Says goodbye, so that the player leaves the world at once. */
	close(): void;
}
/** Where a thing is: `fraction` of the way between two values. Beyond either end, they are the same. */
export interface Blend<Value> {
	from: Value;
	to: Value;
	/** From 0 to 1. */
	fraction: number;
}
/** Give it each value with `clock.updatedAt`, and ask it for `clock.renderTime`. */
export declare class Interpolator<Value> {
	#private;
	/** A move takes `maxStepMs` at most. After a longer gap, the thing is taken to have stood still until then. */
	constructor(maxStepMs: number);
	/** Adds a value, in place of any that are not earlier. Without a time, as from an older node, it replaces them all. */
	push(time: number | undefined, value: Value): void;
	/** There is no answer until it has a value. It never guesses beyond the last, which it gives if the time is unknown. */
	at(time: number | undefined): Blend<Value> | undefined;
}
export interface MatchOptions {
	/** The URLs of one or more nodes. */
	nodes: string[];
	/** An admin token, a player's, or the studio's JWT. */
	token: string;
	/** The world whose module and rows it begins with. */
	template: string;
	/** All who use a key get the same match. */
	key: string;
}
/** A world that began as a copy of a template, and where to enter it. Pass both to `connect`. */
export interface Match {
	world: string;
	nodes: string[];
}
/** Makes the template's match with this key, unless there is one. It resolves once that can be entered. */
export declare function createMatch(options: MatchOptions): Promise<Match>;
/**
 * For bindings: the variant with which a reducer failed, if it is one of the enum that is described.
 * The message is the variant's name, or else as in `TooPoor(5) #00000005`, which ends in the packed value.
 * If another enum has such a variant too, the brackets begin with the enum's name and a semicolon.
 */
export declare function readRefusal(error: unknown, description: string, family?: string): unknown;

export {};
