// A client for Holdfast. The files in dist/ are made from src/ by `npm run build`, and are checked
// in so that building Larkfield's page needs no Node.
/** The answer is no, as for a seat that is taken. It is final: no attempt can still succeed. */
export class Refused extends Error {
    status;
    problem;
    name = "Refused";
    code;
    constructor(status, problem) {
        super(problem.detail ?? `status ${status}`);
        this.status = status;
        this.problem = problem;
        this.code = problem.code;
    }
}
/** Time ran out, and the call has had no effect and never will. It is safe to send anew. */
export class NotRun extends Error {
    name = "NotRun";
}
/** The call may have taken effect, or may yet. To find out, send it with `{ key, repeat: true }`. */
export class OutcomeUnknown extends Error {
    key;
    name = "OutcomeUnknown";
    constructor(message, key, options) {
        super(message, options);
        this.key = key;
    }
}
/** A paused node has been replaced by then. It doubles, so that a slow handler gets its time. */
const FIRST_TIMEOUT_MILLIS = 2_000;
const PATIENCE_MILLIS_MAX = 30 * 60_000;
const HANDSHAKE_MILLIS = 10_000;
/** Sends calls under idempotency keys, and repeats them through failures until it has an answer. */
export class Holdfast {
    #options;
    #nodes;
    #node;
    constructor(options = {}) {
        this.#options = options;
        this.#nodes = options.nodes ?? (globalThis.location ? [location.origin] : []);
        if (this.#nodes.length === 0)
            throw new TypeError("Name at least one node.");
        this.#node = this.#nodes[Math.floor(Math.random() * this.#nodes.length)];
    }
    get(path, options) {
        return this.send("GET", path, undefined, options);
    }
    post(path, body, options) {
        return this.send("POST", path, body, options);
    }
    put(path, body, options) {
        return this.send("PUT", path, body, options);
    }
    delete(path, options) {
        return this.send("DELETE", path, undefined, options);
    }
    /** Returns the body of a success, or throws `Refused`, `NotRun` or `OutcomeUnknown`. */
    async send(method, path, value, options = {}) {
        const { key = newKey(), repeat = false } = options;
        const patience = Math.min(this.#options.patienceMillis ?? 30_000, PATIENCE_MILLIS_MAX);
        const over = either(AbortSignal.timeout(patience), options.signal);
        const [writes, body] = [method !== "GET", JSON.stringify(value)];
        let inDoubt = repeat; // Some attempt may have run. Only the object's answer ends the doubt.
        let timeoutMillis = FIRST_TIMEOUT_MILLIS;
        let cause;
        for (let failures = 0; !over.aborted; failures++) {
            const node = this.#node;
            const doubtedBefore = inDoubt;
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
                if (response.ok)
                    return text ? JSON.parse(text) : undefined;
                const refusal = new Refused(status, problemIn(text));
                // These stop one attempt short of the object, and so say nothing of the others.
                const turnedAway = status === 429 || status === 408 || (status === 401 && doubtedBefore && writes);
                if (!turnedAway && (status < 500 || refusal.code === "internal_error"))
                    throw refusal;
                cause = refusal;
                inDoubt = doubtedBefore || !turnedAway;
                restMillis = 1000 * (Number(response.headers.get("Retry-After")) || 0);
                if (!turnedAway)
                    this.#leave(node);
            }
            catch (error) {
                if (error instanceof Refused)
                    throw error;
                cause = error;
                const { name, cause: reason } = error;
                if (name === "TimeoutError")
                    timeoutMillis *= 2;
                if (reason?.code === "ECONNREFUSED")
                    inDoubt = doubtedBefore; // Browsers never say.
                this.#leave(node);
            }
            await backOff(failures, restMillis, over);
        }
        if (inDoubt && writes)
            throw new OutcomeUnknown(`${method} ${path} may or may not take effect`, key, { cause });
        throw new NotRun(`${method} ${path} was not run`, { cause });
    }
    /** Gives the ids that a listing route has, fetching a page whenever one is needed. */
    async *list(path) {
        for (let query = ""; query !== null;) {
            const page = await this.get(path + query);
            yield* page.ids;
            query = page.next === null ? null : `?after=${page.next}`;
        }
    }
    /**
     * Watches a feed, through any failure, until the returned function is called. A WebSocket does
     * not say why it was refused, so it also waits for an object that has nothing to watch yet.
     * A function gives the path anew for each connection, as with a token in its query.
     */
    watch(path, listener) {
        if (!this.#options.openSocket && typeof WebSocket === "undefined") {
            throw new TypeError("there is no WebSocket here: use Node 22 or newer, or give the option openSocket");
        }
        const stop = new AbortController();
        (async () => {
            for (let failures = 0; !stop.signal.aborted; failures++) {
                const node = this.#node;
                const url = new URL(typeof path === "string" ? path : path(), node);
                if (await this.#follow(url, listener, stop.signal))
                    failures = 0;
                if (stop.signal.aborted)
                    return;
                this.#leave(node);
                listener.onDisconnect?.();
                await backOff(failures, 0, stop.signal);
            }
        })();
        return () => stop.abort();
    }
    /** Like `watch`, but keeps the view of a JSON feed. `apply` does what the feed's own does. */
    watchView(path, apply, onView) {
        let view;
        return this.watch(path, {
            onMessage(text) {
                const message = JSON.parse(text);
                view = message.changes ? message.changes.reduce((old, change) => apply(old, change), view) : message.view;
                onView(view, message.version);
            },
        });
    }
    /** Reads one connection to its end, and returns whether it brought anything. */
    async #follow(url, listener, stop) {
        const headers = await (async () => (await this.#options.credentials?.()) ?? {})().catch(() => null);
        if (headers === null || stop.aborted)
            return false;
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
            if (!stop.aborted)
                listener.onMessage(typeof data === "string" ? data : new Uint8Array(data));
        };
        await new Promise((resolve) => (socket.onclose = socket.onerror = resolve));
        clearTimeout(handshake);
        stop.removeEventListener("abort", close);
        return heard;
    }
    #leave(node) {
        if (this.#node === node)
            this.#node = this.#nodes[(this.#nodes.indexOf(node) + 1) % this.#nodes.length];
    }
}
/** Makes an idempotency key. Unlike `crypto.randomUUID`, it works on a page without TLS. */
export function newKey() {
    const bytes = crypto.getRandomValues(new Uint8Array(16));
    return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
function problemIn(text) {
    try {
        return Object(JSON.parse(text));
    }
    catch {
        return {}; // A proxy's own page.
    }
}
/** Returns a signal that aborts when either does. */
function either(first, second) {
    const both = new AbortController();
    for (const signal of second ? [first, second] : [first]) {
        if (signal.aborted)
            both.abort(signal.reason);
        signal.addEventListener("abort", () => both.abort(signal.reason), { signal: both.signal });
    }
    return both.signal;
}
/** Waits longer after each failure, and at random, so that a crowd does not return all at once. */
function backOff(failures, atLeastMillis, stop) {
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
