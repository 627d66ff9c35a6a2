// A client for Holdfast. The files in dist/ are made from src/ by `npm run build`, and are checked
// in so that building Larkfield's page needs no Node.

export interface Options {
  /** Public addresses of nodes, `http` or `https`. In a browser, the page's own by default. */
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
  /** An idempotency key of your own, which you can store before you send. */
  key?: string;
  /** Says that this call may have been sent under `key` before, as before a reload. */
  repeat?: boolean;
  /** Gives up, as if time had run out. */
  signal?: AbortSignal;
}

export interface Listener {
  /** Takes each message: text of a JSON feed, or else bytes. A connection's first is a whole view. */
  onMessage(message: string | Uint8Array): void;
  /** The connection is lost, or could not be made. Another is on its way. */
  onDisconnect?(): void;
}

/** The answer is no, as for a seat that is taken. It is final: no attempt can still succeed. */
export class Refused extends Error {
  override readonly name = "Refused";
  readonly code: string | undefined;

  constructor(
    readonly status: number,
    readonly problem: { code?: string; detail?: string; [field: string]: unknown },
  ) {
    super(problem.detail ?? `status ${status}`);
    this.code = problem.code;
  }
}

/** Time ran out, and the call has had no effect and never will. It is safe to send anew. */
export class NotRun extends Error {
  override readonly name = "NotRun";
}

/** The call may have taken effect, or may yet. To find out, send it with `{ key, repeat: true }`. */
export class OutcomeUnknown extends Error {
  override readonly name = "OutcomeUnknown";

  constructor(
    message: string,
    readonly key: string,
    options: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** A paused node has been replaced by then. It doubles, so that a slow handler gets its time. */
const FIRST_TIMEOUT_MILLIS = 2_000;
const PATIENCE_MILLIS_MAX = 30 * 60_000;
const HANDSHAKE_MILLIS = 10_000;

/** Sends calls under idempotency keys, and repeats them through failures until it has an answer. */
export class Holdfast {
  readonly #options: Options;
  readonly #nodes: string[];
  #node: string;

  constructor(options: Options = {}) {
    this.#options = options;
    this.#nodes = options.nodes ?? (globalThis.location ? [location.origin] : []);
    if (this.#nodes.length === 0) throw new TypeError("Name at least one node.");
    this.#node = this.#nodes[Math.floor(Math.random() * this.#nodes.length)];
  }

  get<A>(path: string, options?: CallOptions): Promise<A> {
    return this.send("GET", path, undefined, options);
  }

  post<A>(path: string, body: unknown, options?: CallOptions): Promise<A> {
    return this.send("POST", path, body, options);
  }

  put<A>(path: string, body: unknown, options?: CallOptions): Promise<A> {
    return this.send("PUT", path, body, options);
  }

  delete<A>(path: string, options?: CallOptions): Promise<A> {
    return this.send("DELETE", path, undefined, options);
  }

  /** Returns the body of a success, or throws `Refused`, `NotRun` or `OutcomeUnknown`. */
  async send<A>(method: string, path: string, value: unknown, options: CallOptions = {}): Promise<A> {
    const { key = newKey(), repeat = false } = options;
    const patience = Math.min(this.#options.patienceMillis ?? 30_000, PATIENCE_MILLIS_MAX);
    const over = either(AbortSignal.timeout(patience), options.signal);
    const [writes, body] = [method !== "GET", JSON.stringify(value)];
    let inDoubt = repeat; // Some attempt may have run. Only the object's answer ends the doubt.
    let timeoutMillis = FIRST_TIMEOUT_MILLIS;
    let cause: unknown;

    for (let failures = 0; !over.aborted; failures++) {
      const node = this.#node;
      const doubtedBefore: boolean = inDoubt;
      let restMillis = 0;
      try {
        const headers = new Headers(await this.#options.credentials?.());
        if (writes) {
          headers.set("Content-Type", "application/json");
          headers.set("Idempotency-Key", key);
          headers.set("Attempt", inDoubt ? "2" : "1");
        }
        const signal = either(AbortSignal.timeout(timeoutMillis), over);
        inDoubt = true;
        const request = this.#options.fetch ?? fetch;
        const response = await request(new URL(path, node), { method, headers, body, signal });
        const [status, text] = [response.status, await response.text()];
        if (response.ok) return text ? JSON.parse(text) : (undefined as A);

        const refusal = new Refused(status, problemIn(text));
        // These stop one attempt short of the object, and so say nothing of the others.
        const turnedAway = status === 429 || status === 408 || (status === 401 && doubtedBefore && writes);
        if (!turnedAway && (status < 500 || refusal.code === "internal_error")) throw refusal;
        cause = refusal;
        inDoubt = doubtedBefore || !turnedAway;
        restMillis = 1000 * (Number(response.headers.get("Retry-After")) || 0);
        if (!turnedAway) this.#leave(node);
      } catch (error) {
        if (error instanceof Refused) throw error;
        cause = error;
        const { name, cause: reason } = error as { name?: string; cause?: { code?: string } };
        if (name === "TimeoutError") timeoutMillis *= 2;
        if (reason?.code === "ECONNREFUSED") inDoubt = doubtedBefore; // Browsers never say.
        this.#leave(node);
      }
      await backOff(failures, restMillis, over);
    }
    if (inDoubt && writes) throw new OutcomeUnknown(`${method} ${path} may or may not take effect`, key, { cause });
    throw new NotRun(`${method} ${path} was not run`, { cause });
  }

  /** Gives the ids that a listing route has, fetching a page whenever one is needed. */
  async *list(path: string): AsyncGenerator<string> {
    for (let query: string | null = ""; query !== null; ) {
      const page: { ids: string[]; next: string | null } = await this.get(path + query);
      yield* page.ids;
      query = page.next === null ? null : `?after=${page.next}`;
    }
  }

  /**
   * Watches a feed, through any failure, until the returned function is called. A WebSocket does
   * not say why it was refused, so it also waits for an object that has nothing to watch yet.
   * A function gives the path anew for each connection, as with a token in its query.
   */
  watch(path: string | (() => string), listener: Listener): () => void {
    if (!this.#options.openSocket && typeof WebSocket === "undefined") {
      throw new TypeError("there is no WebSocket here: use Node 22 or newer, or give the option openSocket");
    }
    const stop = new AbortController();
    (async () => {
      for (let failures = 0; !stop.signal.aborted; failures++) {
        const node = this.#node;
        const url = new URL(typeof path === "string" ? path : path(), node);
        if (await this.#follow(url, listener, stop.signal)) failures = 0;
        if (stop.signal.aborted) return;
        this.#leave(node);
        listener.onDisconnect?.();
        await backOff(failures, 0, stop.signal);
      }
    })();
    return () => stop.abort();
  }

  /** Like `watch`, but keeps the view of a JSON feed. `apply` does what the feed's own does. */
  watchView<V, C>(
    path: string | (() => string),
    apply: (view: V, change: C) => V,
    onView: (view: V, version: number) => void,
  ): () => void {
    let view: V;
    return this.watch(path, {
      onMessage(text) {
        const message: { version: number; view: V; changes?: C[] } = JSON.parse(text as string);
        view = message.changes ? message.changes.reduce((old, change) => apply(old, change), view) : message.view;
        onView(view, message.version);
      },
    });
  }

  /** Reads one connection to its end, and returns whether it brought anything. */
  async #follow(url: URL, listener: Listener, stop: AbortSignal): Promise<boolean> {
    const headers = await (async () => (await this.#options.credentials?.()) ?? {})().catch(() => null);
    if (headers === null || stop.aborted) return false;
    const address = url.href.replace(/^http/, "ws");
    const socket = this.#options.openSocket?.(address, headers) ?? new WebSocket(address);
    const close = () => socket.close();
    const handshake = setTimeout(close, HANDSHAKE_MILLIS);
    let heard = false;
    stop.addEventListener("abort", close);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => clearTimeout(handshake);
    socket.onmessage = ({ data }) => {
      heard = true;
      if (!stop.aborted) listener.onMessage(typeof data === "string" ? data : new Uint8Array(data));
    };
    await new Promise((resolve) => (socket.onclose = socket.onerror = resolve));
    clearTimeout(handshake);
    stop.removeEventListener("abort", close);
    return heard;
  }

  #leave(node: string) {
    if (this.#node === node) this.#node = this.#nodes[(this.#nodes.indexOf(node) + 1) % this.#nodes.length];
  }
}

/** Makes an idempotency key. Unlike `crypto.randomUUID`, it works on a page without TLS. */
export function newKey(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function problemIn(text: string): Refused["problem"] {
  try {
    return Object(JSON.parse(text));
  } catch {
    return {}; // A proxy's own page.
  }
}

/** Returns a signal that aborts when either does. */
function either(first: AbortSignal, second?: AbortSignal): AbortSignal {
  const both = new AbortController();
  for (const signal of second ? [first, second] : [first]) {
    if (signal.aborted) both.abort(signal.reason);
    signal.addEventListener("abort", () => both.abort(signal.reason), { signal: both.signal });
  }
  return both.signal;
}

/** Waits longer after each failure, and at random, so that a crowd does not return all at once. */
function backOff(failures: number, atLeastMillis: number, stop: AbortSignal): Promise<void> {
  const millis = atLeastMillis + Math.min(3000, 100 * 2 ** failures) * (0.5 + Math.random() / 2);
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      stop.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, stop.aborted ? 0 : millis);
    stop.addEventListener("abort", wake);
  });
}
