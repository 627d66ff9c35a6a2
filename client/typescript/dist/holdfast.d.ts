export interface Options {
    /**
     * Public addresses of nodes, `http` or `https`. In a browser, the page's origin by default.
     * An address may end in a path, as a proxy's does, which goes before that of every call and watch.
     */
    nodes?: string[];
    /** The headers that say who is calling. It is asked before every attempt. */
    credentials?: () => Record<string, string> | Promise<Record<string, string>>;
    /** How long a call keeps trying: 30 seconds, and at most 30 minutes, as keys expire. */
    patienceMillis?: number;
    /** In place of the global `fetch`, as for a private certificate authority. */
    fetch?: typeof fetch;
    /** In place of the global `WebSocket`, which Node 20 lacks and which cannot send headers. */
    openSocket?: (url: string, headers: Record<string, string>) => WebSocket;
}
export interface CallOptions {
    /**
     * An idempotency key of your own, or that of an `OutcomeUnknown`: 1 to 256 printable ASCII
     * characters, with no space at either end. However often a call is sent under it within an hour,
     * the call takes effect at most once, and has one answer.
     */
    key?: string;
    /** Gives up, as if time had run out. */
    signal?: AbortSignal;
    /**
     * When `key` was first sent, by `Holdfast.now()`. Store it with a key that outlives its call, as across a reload.
     * Nodes then refuse the repeat once they may have forgotten the key, whatever this machine's clock has done.
     */
    keyTime?: number;
    /** No attempt begins after this time, by `Date.now()`. Unlike a signal's timer, it counts a machine's sleep. */
    deadline?: number;
}
export interface Listener {
    /** Takes each message: text of a JSON feed, or else bytes. A connection's first is a whole view. */
    onMessage(message: string | Uint8Array): void;
    /**
     * The connection is lost, has fallen silent, or could not be made. Another is on its way.
     * If the feed, the path, the credentials or `openSocket` failed, `cause` says how.
     */
    onDisconnect?(cause?: unknown): void;
}
/**
 * A decimal that a `number` would round. It is sent back as it came, and arithmetic on it throws.
 * (A whole number beyond 2^53 arrives as a `bigint`.)
 */
export declare class Decimal {
    readonly text: string;
    constructor(text: string);
    toString(): string;
    valueOf(): never;
}
/** The answer is no, as for a seat that is taken. It is final: no attempt can still succeed. */
export declare class Refused extends Error {
    readonly status: number;
    readonly problem: {
        code?: string;
        detail?: string;
        [field: string]: unknown;
    };
    readonly name = "Refused";
    readonly code: string | undefined;
    constructor(status: number, problem: {
        code?: string;
        detail?: string;
        [field: string]: unknown;
    });
}
/** Time ran out on a read, or on a change that was never given to `fetch`. It is safe to send anew. */
export declare class NotRun extends Error {
    readonly name = "NotRun";
}
/**
 * The call may have taken effect, or may yet. To find out, send it again with `{ key }`. If the cause's
 * code is `key_reused`, the key was first sent with other bytes or by another caller: repeat the call
 * exactly as it was then, or else read the object. If it is `key_expired`, only reading the object can tell.
 */
export declare class OutcomeUnknown extends Error {
    readonly key: string;
    readonly name = "OutcomeUnknown";
    constructor(message: string, key: string, options: ErrorOptions);
}
/** The call succeeded, so a change was made, but its answer is a redirect, or is not JSON. Do not send it anew. */
export declare class UnreadableAnswer extends Error {
    readonly status: number;
    readonly headers: Headers;
    readonly body: string;
    readonly name = "UnreadableAnswer";
    constructor(status: number, headers: Headers, body: string);
}
/**
 * Sends calls under idempotency keys, and repeats them through failures until it has an answer.
 * It stays with the cluster that first answers it. One that is restored from a backup is another, and takes a new client.
 */
export declare class Holdfast {
    #private;
    constructor(options?: Options);
    /**
     * The cluster's time in milliseconds since 1970, going by its last answer. Before any, or once this machine's clock
     * has been set, it is a guess. If that proves too far off for a `keyTime`, the change ends in `NotRun`. Send it anew, with a new key and time.
     */
    now(): number;
    get<A>(path: string, options?: CallOptions): Promise<A>;
    post<A>(path: string, body: unknown, options?: CallOptions): Promise<A>;
    put<A>(path: string, body: unknown, options?: CallOptions): Promise<A>;
    delete<A>(path: string, options?: CallOptions): Promise<A>;
    /**
     * Returns the body of a success, or throws `Refused`, `NotRun`, `OutcomeUnknown` or `UnreadableAnswer`.
     *
     * Once a change has left this process, only its object's answer says what became of it. Any other
     * answer, even a 429 or a 431, may be to a duplicate that the browser or a proxy sent after the original had run.
     */
    send<A>(method: string, path: string, value: unknown, options?: CallOptions): Promise<A>;
    /** Gives the ids that a listing route has, fetching a page whenever one is needed. */
    list(path: string): AsyncGenerator<string>;
    /**
     * Watches a feed, through any failure, until the returned function is called. A WebSocket does
     * not say why it was refused, so it also waits for an object that has nothing to watch yet.
     * A function gives the path anew for each connection, as with a token in its query.
     */
    watch(path: string | (() => string), listener: Listener): () => void;
    /** Like `watch`, but keeps the view of a JSON feed. `apply` does what the feed's own does. */
    watchView<V, C>(path: string | (() => string), apply: (view: V, change: C) => V, onView: (view: V, version: number) => void, onDisconnect?: (cause?: unknown) => void): () => void;
}
/** Makes an idempotency key. Unlike `crypto.randomUUID`, it works on a page without TLS. */
export declare function newKey(): string;
