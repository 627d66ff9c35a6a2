// What a healthy cluster never says is scripted here. SeatMapIT and BrowserRetriesIT run the client
// in a browser, against a real one.

import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { WebSocket, WebSocketServer } from "ws";
import { Decimal, Holdfast, NotRun, OutcomeUnknown, Refused } from "../dist/holdfast.js";

const GREETING = "/.holdfast/greeting";
const HANG_UP = [0];
const FINAL = { "Holdfast-Refusal": "final" };
const SUCCESS = { "Holdfast-Success": "final" };

/** A node that gives each of `answers` in turn, and then the last one again and again. */
async function node(context, ...answers) {
  const seen = [];
  const server = createServer((request, response) => {
    if (request.url === GREETING) return void response.writeHead(412, { Connection: "close" }).end();
    const [status, body, headers = status < 300 ? SUCCESS : {}] = answers[Math.min(seen.length, answers.length - 1)];
    seen.push({ ...request.headers, url: request.url });
    if (status) response.writeHead(status, headers).end(JSON.stringify(body));
    else request.socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { server, seen, url: `http://127.0.0.1:${server.address().port}` };
}

/** Answers the greeting, so that `fetch` sees only attempts. */
const greeted = (fetch) => async (url, init) => (url.pathname.endsWith(GREETING) ? new Response(null, { status: 412 }) : fetch(url, init));
const clientOf = ({ url }, options) => new Holdfast({ nodes: [url], ...options, ...(options?.fetch && { fetch: greeted(options.fetch) }) });
const keyTimesAt = ({ seen }) => seen.map((it) => Number(it["holdfast-key-time"]));

test("every attempt has the same key", async (t) => {
  const one = await node(t, [429], HANG_UP, [503], [201, { hold: "h1" }]);
  const credentials = async () => ({ Authorization: "Bearer secret" });

  assert.deepEqual(await clientOf(one, { credentials }).post("/a", {}), { hold: "h1" });

  assert.equal(one.seen.length, 4);
  assert.equal(new Set(one.seen.map((it) => it["idempotency-key"])).size, 1);
  assert.ok(one.seen.every((it) => it.authorization === "Bearer secret"));
});

test("calls and watches keep the path of their node's address", async (t) => {
  for (const address of ["https://proxy/staging", "https://proxy/staging/"]) {
    const fetch = async (url) => new Response(JSON.stringify(url), { headers: SUCCESS });
    assert.equal(await clientOf({ url: address }, { fetch }).post("/a:b?c=d", {}), "https://proxy/staging/a:b?c=d");

    const watched = await new Promise((resolve) => {
      t.after(clientOf({ url: address }, { fetch: assert.fail, openSocket: (url) => (resolve(url), { close() {} }) }).watch("/w", {}));
    });
    assert.equal(watched, "wss://proxy/staging/w?heartbeat=true");
  }
});

test("an address that a path cannot follow is refused", () => {
  for (const url of ["http://proxy/?cluster=staging", "http://proxy/#staging", "proxy:7000"]) {
    assert.throws(() => clientOf({ url }), /http:\/\/host:port/);
  }
});

test("one object's 503 steers no other call to a node that gave no answer", async (t) => {
  t.mock.method(Math, "random", () => 0);
  const stop = new AbortController();
  const asked = [];
  const fetch = async (url) => {
    asked.push(url.host + url.pathname);
    if (url.host === "dead") throw new TypeError("no answer");
    if (url.pathname === "/well") return new Response("1", { headers: SUCCESS });
    stop.abort();
    return new Response("{}", { status: 503 });
  };
  const client = new Holdfast({ nodes: ["http://dead", "http://live"], fetch: greeted(fetch) });
  await assert.rejects(client.get("/stuck", { signal: stop.signal }), NotRun);

  assert.equal(await client.get("/well"), 1);

  assert.deepEqual(asked, ["dead/stuck", "live/stuck", "live/well"]);
});

test("a refusal is final, and keeps the problem's fields", async (t) => {
  const one = await node(t, [503], [409, { code: "seat_taken", version: 7 }, FINAL]);

  const error = await clientOf(one).post("/a", {}).catch((it) => it);

  assert.ok(error instanceof Refused);
  assert.deepEqual([error.status, error.code, error.problem.version], [409, "seat_taken", 7]);
});

test("an object's refusal is final whatever its status", async (t) => {
  for (const status of [401, 404, 408, 500]) {
    const one = await node(t, HANG_UP, [status, { code: "mine" }, FINAL]);

    await assert.rejects(clientOf(one, { patienceMillis: 5000 }).post("/a", {}), { name: "Refused", status });
  }
});

test("no other refusal settles a change, as a proxy may have sent it twice", async (t) => {
  for (const status of [302, 401, 403, 404, 408, 429, 500]) {
    const one = await node(t, [status, { code: "internal_error" }, { Location: "/login" }], [200, {}]);
    const stop = new AbortController();
    // Giving up between attempts, as one that is cut short may have run.
    const fetchOnce = (url, init) => fetch(url, { ...init, signal: null }).finally(() => stop.abort());

    await assert.rejects(clientOf(one, { fetch: fetchOnce }).post("/a", {}, { signal: stop.signal }), OutcomeUnknown);
  }
});

test("a proxy's own 404 is no answer to a read, but a node's is", async (t) => {
  const one = await node(t, [404, "page not found"], [200, 7], [404, { code: "no_route", detail: "None." }]);

  assert.equal(await clientOf(one).get("/a"), 7);
  await assert.rejects(clientOf(one).get("/a"), { name: "Refused", code: "no_route" });
});

test("a proxy's own 2xx is no success", async (t) => {
  const one = await node(t, [202, undefined, {}], [200, { back: "soon" }, {}], [201, { hold: "h1" }]);

  assert.deepEqual(await clientOf(one).post("/a", {}), { hold: "h1" });
});

test("numbers are read and sent back with every digit", async () => {
  const exact = '{"id":-1234567890123456789,"sums":[1234.567890123456789012,1E-400,1E+400],"note":"\\" 12345678901234567890"}';
  const plain = "[9007199254740991,0.30000000000000004,1.0E300,10.500000000000000000,0.0000000000000000]";
  const echo = async (url, { body }) => new Response(body, url.pathname === "/no" ? { status: 409, headers: FINAL } : { headers: SUCCESS });
  const answering = (text) => clientOf({ url: "http://node" }, { fetch: (url) => echo(url, { body: text }) });
  let sent;
  const echoing = clientOf({ url: "http://node" }, { fetch: (url, init) => ((sent = init.body), echo(url, init)) });

  const read = await answering(exact).get("/a");
  await echoing.put("/a", read);

  assert.deepEqual([read.id, read.sums[0], sent], [-1234567890123456789n, new Decimal("1234.567890123456789012"), exact]);
  assert.throws(() => read.sums[0] + 1, TypeError);
  assert.deepEqual(await answering(plain).get("/a"), JSON.parse(plain));
  await assert.rejects(answering(exact).get("/no"), { problem: read });
  await assert.rejects(echoing.put("/a", { sum: NaN }), TypeError);
});

test("the largest answer keeps its digits, although it is all escapes", async () => {
  const sent = ["\n".repeat(4_000_000), "\\", '"1234567890123456789'];
  const fetch = async () => new Response(`[${JSON.stringify(sent)},1234567890123456789]`, { headers: SUCCESS });

  assert.deepEqual(await clientOf({ url: "http://node" }, { fetch }).get("/a"), [sent, 1234567890123456789n]);
});

test("a call that has ended leaves no timer, and no listener on its signal", async (t) => {
  const [timeouts, set, cleared] = [t.mock.method(AbortSignal, "timeout"), t.mock.method(globalThis, "setTimeout"), t.mock.method(globalThis, "clearTimeout")];
  const { signal } = new AbortController();
  const fetch = async () => new Response(null, { status: 404, headers: FINAL });

  await assert.rejects(clientOf({ url: "http://node" }, { fetch }).get("/a", { signal }), Refused);

  const left = set.mock.calls.filter(({ result }) => !cleared.mock.calls.some((it) => it.arguments[0] === result));
  assert.deepEqual([timeouts.mock.callCount(), left.length, getEventListeners(signal, "abort").length], [0, 0, 0]);
});

test("a crowd of calls makes its TLS connections one at a time, and uses those that it has at once", async () => {
  const answers = [];
  let isStalled = true;
  const answer = () => new Response("1", { headers: SUCCESS });
  const fetch = async () => (isStalled && (await new Promise((it) => answers.push(it))), answer());
  const crowd = (size) => Array.from({ length: size }, () => clientOf({ url: "https://node" }, { fetch }).get("/a"));
  // No timer fires while only promises are awaited.
  const settle = async () => {
    for (let i = 0; i < 1000; i++) await Promise.resolve();
  };

  const calls = crowd(100);
  await settle();
  assert.equal(answers.length, 1);

  // Calls that are stuck hold up no others.
  while (answers.length < 10) await new Promise(setImmediate);
  isStalled = false;
  answers.forEach((it) => it());
  assert.equal((await Promise.all(calls)).length, 100);

  [isStalled, answers.length] = [true, 0];
  const more = crowd(10);
  await settle();
  assert.equal(answers.length, 10);
  answers.forEach((it) => it());
  await Promise.all(more);
});

test("a change is not repeated after its deadline, though no timer ran meanwhile", async (t) => {
  const one = await node(t, HANG_UP, [201, {}]);
  const start = Date.now();
  t.mock.method(Date, "now", () => start + one.seen.length * 20 * 60_000);

  await assert.rejects(clientOf(one).post("/a", {}, { key: "k", deadline: start + 5 * 60_000 }), OutcomeUnknown);
});

test("a watch outlasts a path that throws, credentials that never come, and a socket that cannot be made", { timeout: 60_000 }, async (t) => {
  const failsOnce = (failure, then, failed = false) => () => (failed ? then() : ((failed = true), failure()));
  const socket = { close() {} };
  let opened;
  const open = new Promise((resolve) => (opened = resolve));
  const holdfast = new Holdfast({
    nodes: ["http://node"],
    fetch: greeted(assert.fail),
    credentials: failsOnce(() => new Promise(() => {}), () => ({})),
    openSocket: failsOnce(() => assert.fail("no socket"), () => (opened(), socket)),
  });
  const [causes, views] = [[], []];

  const path = failsOnce(() => assert.fail("no token"), () => "/w");
  t.after(holdfast.watchView(path, (it) => it, (it) => views.push(it), (it) => causes.push(it.message)));
  await open;
  socket.onmessage({ data: '{"version":1,"view":1234567890123456789}' });

  assert.deepEqual([causes, views], [["Time ran out.", "no token", "no socket"], [1234567890123456789n]]);
});

test("a malformed change is in doubt, as a proxy may have altered only its duplicate", async (t) => {
  for (const status of [400, 413, 414, 431]) {
    const one = await node(t, [status]);

    await assert.rejects(clientOf(one).post("/a", {}), OutcomeUnknown);
    assert.equal(one.seen.length, 1);
    await assert.rejects(clientOf(one).get("/a"), Refused);
  }
});

test("a malformed repeat says nothing of the attempt before it", async (t) => {
  for (const status of [400, 413, 414, 431]) {
    await assert.rejects(clientOf(await node(t, [status])).post("/a", {}, { key: "mine" }), OutcomeUnknown);

    const [one, stop] = [await node(t, HANG_UP, [status]), new AbortController()];
    const credentials = () => (one.seen.length === 2 && stop.abort(), {});
    await assert.rejects(clientOf(one, { credentials }).post("/a", {}, { signal: stop.signal }), OutcomeUnknown);
    assert.equal(one.seen.length, 2);
  }
});

test("the refusal of a call for credentials is not taken for the change's", async (t) => {
  const [one, stop] = [await node(t, HANG_UP), new AbortController()];
  const credentials = () => {
    if (one.seen.length === 0) return {};
    setImmediate(() => stop.abort());
    throw new Refused(403, {});
  };

  await assert.rejects(clientOf(one, { credentials }).post("/a", {}, { signal: stop.signal }), OutcomeUnknown);
});

test("at a dead port a change is in doubt, and a read was not run", async (t) => {
  const dead = await node(t);
  await once(dead.server.close(), "close");
  const failureOf = (method) => {
    const stop = new AbortController();
    const fetchOnce = (url, init) => fetch(url, { ...init, signal: null }).finally(() => stop.abort());
    return clientOf(dead, { fetch: fetchOnce }).send(method, "/a", undefined, { signal: stop.signal }).catch((it) => it);
  };

  const [change, read] = [await failureOf("POST"), await failureOf("GET")];

  assert.deepEqual([change.name, change.cause.cause.code], ["OutcomeUnknown", "ECONNREFUSED"]);
  assert.deepEqual([read.name, read.cause.cause.code], ["NotRun", "ECONNREFUSED"]);
});

test("credentials that never come do not outlast a call's patience", { timeout: 20_000 }, async (t) => {
  const credentials = () => new Promise(() => {});

  await assert.rejects(clientOf(await node(t), { credentials, patienceMillis: 100 }).post("/a", {}), NotRun);
});

test("a change that never left was not run, unless its key may have been used before", async (t) => {
  const one = await node(t, [201, {}]);
  const credentials = () => assert.fail("no token is to be had");
  const holdfast = clientOf(one, { credentials, patienceMillis: 200 });

  await assert.rejects(holdfast.post("/a", {}), NotRun);
  await assert.rejects(holdfast.post("/a", {}, { key: "k" }), OutcomeUnknown);
  assert.equal(one.seen.length, 0);
});

test("a refused connection proves nothing, as fetch may have sent the change before by itself", async (t) => {
  for (const status of [407, 421]) {
    const proxy = await node(t, [status, {}, { Connection: "close" }]);
    proxy.server.prependListener("request", () => proxy.server.close());
    const stop = new AbortController();
    const credentials = () => (proxy.seen.length > 0 && stop.abort(), {});

    await assert.rejects(clientOf(proxy, { credentials }).post("/a", {}, { signal: stop.signal }), OutcomeUnknown);
  }
});

test("a key that is taken may have been taken by this very change", async (t) => {
  const one = await node(t, HANG_UP, [422, { code: "key_reused" }, FINAL]);

  await assert.rejects(clientOf(one).post("/a", {}), OutcomeUnknown);
  await assert.rejects(clientOf(one).post("/a", {}, { key: "k" }), OutcomeUnknown);
  assert.equal(one.seen.length, 3);
});

test("every attempt has its key's first time, whatever the clock does, and a node's key_expired ends the call", async (t) => {
  for (const stepHours of [2, 0, -24]) {
    const one = await node(t, HANG_UP, [412, { code: "key_expired" }], [201, {}]);
    const start = Date.UTC(2027, 0, 1);
    const clock = t.mock.method(Date, "now", () => start + one.seen.length * stepHours * 3_600_000);

    await assert.rejects(clientOf(one).post("/a", {}), OutcomeUnknown);

    assert.deepEqual(keyTimesAt(one), [start, start]);
    clock.mock.restore();
  }
});

test("a client whose clock is ahead takes the node's time, unless its caller keeps the key's time", async (t) => {
  t.mock.method(Date, "now", () => 9_000_000);
  const ahead = [412, { code: "clock_ahead" }, { "Holdfast-Time": "1000" }];
  const [fresh, repeated, reloaded] = [await node(t, ahead, [201, 7]), await node(t, HANG_UP, ahead, [201, 7]), await node(t, ahead, [201, 7])];

  assert.equal(await clientOf(fresh).post("/a", {}), 7);
  assert.equal(await clientOf(repeated).post("/a", {}), 7);
  await assert.rejects(clientOf(reloaded).post("/a", {}, { key: "k", keyTime: 8_000_000 }), OutcomeUnknown);

  assert.deepEqual([fresh, repeated, reloaded].map(keyTimesAt), [[9_000_000, 1000], [9_000_000, 9_000_000, 1000], [8_000_000]]);
});

test("a key or a path that would be changed on its way is refused before it is sent", async (t) => {
  const one = await node(t, [200, {}]);
  const holdfast = clientOf(one, { patienceMillis: 200 });

  for (const key of ["", "é", "ключ", " k", "k ", "k\n", "a\tb", "k".repeat(257), 7]) {
    await assert.rejects(holdfast.post("/a", {}, { key }), TypeError, `key ${key}`);
  }
  for (const path of ["/a/b/../c", "/a/%2E", "/a/b#c", "/a/b\tc", "/a\\b", "/a/b ", "/a/\ud800", "//host/a", "a"]) {
    await assert.rejects(holdfast.post(path, {}), TypeError, path);
  }
  assert.equal(one.seen.length, 0);
  await holdfast.post("/a/é ..b/😀?c=../d", {}, { key: "a b" });
});

test("neither 429 nor 401 clears the doubt about an earlier attempt", async (t) => {
  const one = await node(t, [503], [401], [429]);

  const error = await clientOf(one, { patienceMillis: 1000 }).post("/a", {}, { key: "k" }).catch((it) => it);

  assert.ok(error instanceof OutcomeUnknown);
  assert.equal(error.key, "k");
});

test("a listing follows its pages", async (t) => {
  const one = await node(t, [200, { ids: [], next: "9_" }], [200, { ids: ["a"], next: null }]);

  const ids = [];
  for await (const id of clientOf(one).list("/rooms")) ids.push(id);

  assert.deepEqual([ids, one.seen[1].url], [["a"], "/rooms?after=9_"]);
});

test("a listing keeps its query on every page", async (t) => {
  const one = await node(t, [200, { ids: ["b"], next: "9_b" }], [200, { ids: ["c"], next: null }]);

  for await (const _ of clientOf(one).list("/rooms?after=0_a&limit=1"));

  assert.equal(one.seen[1].url, "/rooms?limit=1&after=9_b");
});

test("a watch leaves a node that falls silent, and stays with one that sends heartbeats", { timeout: 60_000 }, async (t) => {
  const nodes = [await node(t), await node(t)];
  const visits = [];
  let resolve;
  const stayed = new Promise((it) => (resolve = it));
  for (const { server } of nodes) {
    new WebSocketServer({ server }).on("connection", (socket, request) => {
      t.after(() => socket.terminate());
      socket.send(`view ${visits.push(request.url)}`);
      if (visits.length === 1) return socket.pause(); // It does not even answer a close.
      let beats = 0;
      const timer = setInterval(() => (++beats > 8 ? resolve() : socket.send("")), 1000);
      t.after(() => clearInterval(timer));
    });
  }
  const heard = [];

  const holdfast = new Holdfast({ nodes: nodes.map((it) => it.url), openSocket: (url) => new WebSocket(url) });
  t.after(holdfast.watch("/w?token=t", { onMessage: (it) => heard.push(it), onDisconnect: () => heard.push("lost") }));
  await stayed;

  assert.deepEqual(heard, ["view 1", "lost", "view 2"]);
  assert.deepEqual(visits, ["/w?token=t&heartbeat=true", "/w?token=t&heartbeat=true"]);
});

/** Opens one socket at a time, as a browser does. One to `/stuck` never opens, and any other after `millis`. */
function pageOf(context, millis) {
  globalThis.location = /** @type {any} */ ({ origin: "http://page" });
  context.after(() => delete globalThis.location);
  const line = [];
  const leave = (socket) => {
    const at = line.indexOf(socket);
    if (at >= 0) line.splice(at, 1);
    if (at === 0) line[0]?.connect();
  };
  const openSocket = (url) => {
    let timer;
    const open = () => (leave(socket), socket.onopen(), socket.onmessage({ data: "view" }));
    const socket = { connect: () => url.includes("/stuck") || (timer = setTimeout(open, millis)), close: () => (clearTimeout(timer), leave(socket)) };
    if (line.push(socket) === 1) socket.connect();
    return socket;
  };
  const holdfast = clientOf({ url: `http://page${millis}` }, { openSocket, fetch: async () => assert.fail() });
  /** Resolves at the first view, with the number of connections that failed before it. */
  return (path) =>
    new Promise((resolve) => {
      let failures = 0;
      context.after(holdfast.watch(path, { onMessage: () => resolve(failures), onDisconnect: () => failures++ }));
    });
}

test("a page's stuck watches keep none of its others from connecting", { timeout: 60_000 }, async (t) => {
  const watch = pageOf(t, 1);

  ["/stuck/1", "/stuck/2", "/stuck/3"].forEach(watch);

  assert.deepEqual(await Promise.all(["/a", "/b", "/c"].map(watch)), [0, 0, 0]);
});

test("all watches of a page connect over a link that needs over a second for each", { timeout: 60_000 }, async (t) => {
  const watch = pageOf(t, 1_200);

  const failures = await Promise.all(["/a", "/b", "/c"].map(watch));

  assert.ok(failures.every((it) => it <= 3), String(failures));
});

test("a watch tells why a node closed it, and comes again", async (t) => {
  const { server, url } = await node(t);
  const causes = [];
  new WebSocketServer({ server }).on("connection", (socket) => (causes.length ? socket.send("view") : socket.close(1011, "Too large.")));

  await new Promise((resolve) => {
    const listener = { onMessage: () => resolve(stop()), onDisconnect: (cause) => causes.push(cause?.message) };
    const stop = clientOf({ url }, { openSocket: (to) => new WebSocket(to) }).watch("/w", listener);
  });

  assert.deepEqual(causes, ["Too large."]);
});

test("a watch goes on at another node, from its whole view", async (t) => {
  const nodes = [await node(t), await node(t)];
  const visited = [];
  for (const { server, url } of nodes) {
    new WebSocketServer({ server }).on("connection", (socket) => {
      if (visited.push(url) > 1) return socket.send(JSON.stringify({ version: 5, view: 50 }));
      socket.send(JSON.stringify({ version: 1, view: 10 }));
      socket.send(JSON.stringify({ from: 1, version: 3, changes: [1, 2] }), () => socket.close());
    });
  }
  const openSocket = (url, headers) => new WebSocket(url, { headers });
  const holdfast = new Holdfast({ nodes: nodes.map((it) => it.url), openSocket });

  const views = [];
  await new Promise((resolve) => {
    const stop = holdfast.watchView("/w", (sum, more) => sum + more, (view) => views.push(view) === 3 && resolve(stop()));
  });

  assert.deepEqual(views, [10, 13, 50]);
  assert.notEqual(visited[0], visited[1]);
});

test("a listener that throws is given a whole view, and not the changes that follow the one it missed", async () => {
  const sockets = [];
  let opened;
  const nextSocket = () => new Promise((resolve) => (opened = resolve));
  const openSocket = () => (sockets.push({ close() {} }), opened(), sockets.at(-1));
  const say = (socket, message) => socket.onmessage?.({ data: JSON.stringify(message) });
  const add = (sum, more) => (more < 0 ? assert.fail("a bug in the page") : sum + more);
  const seen = [];
  const first = nextSocket();
  const holdfast = clientOf({ url: "http://node" }, { openSocket, fetch: assert.fail });
  const stop = holdfast.watchView("/w", add, (view) => seen.push(view), () => seen.push("lost"));
  try {
    await first;
    const second = nextSocket();
    say(sockets[0], { version: 1, view: 10 });
    assert.throws(() => say(sockets[0], { from: 1, version: 2, changes: [-1] }));
    say(sockets[0], { from: 2, version: 3, changes: [5] });
    assert.deepEqual(seen, [10]);

    await second;
    say(sockets[1], { version: 3, view: 14 });
    assert.deepEqual(seen, [10, "lost", 14]);
  } finally {
    stop();
  }
});

test("a watch without a WebSocket says at once what to do", (t) => {
  const builtIn = globalThis.WebSocket;
  t.after(() => (globalThis.WebSocket = builtIn));
  globalThis.WebSocket = undefined;

  assert.throws(() => new Holdfast({ nodes: ["http://127.0.0.1:1"] }).watch("/w", {}), /openSocket/);
});

test("a success with text or a redirect settles a change at once", async () => {
  for (const [status, body, more] of [[200, "Thank you"], [303, ""], [200, "", { "Holdfast-Status": "303" }]]) {
    const fetch = async () => new Response(body, { status, headers: { ...SUCCESS, ...more } });

    await assert.rejects(clientOf({ url: "http://node" }, { fetch, patienceMillis: 1000 }).post("/a", {}), { name: "UnreadableAnswer", body });
  }
});

test("a Map or a Set is sent with its contents, and what JSON would empty is refused", async () => {
  const holdfast = clientOf({ url: "http://node" }, { fetch: async (_, { body }) => new Response(body, { headers: SUCCESS }) });

  assert.deepEqual(await holdfast.put("/a", new Map([["seats", new Set([1, 2n ** 60n])]])), { seats: [1, 2n ** 60n] });
  for (const value of [new Map([[{}, 1]]), new Map([[1, 1], ["1", 2]]), Promise.resolve(1), new URLSearchParams("a=b"), new ArrayBuffer(1)]) {
    await assert.rejects(holdfast.put("/a", { value }), TypeError);
  }
});

/** What a node checks before a request may run. */
class Doorstep {
  cluster = "ours";
  time = Date.now();
  isBehindAStrippingProxy = false;
  ran = [];

  fetch = async (url, { headers }) => {
    const answer = (status, code, mark) =>
      Response.json({ code }, { status, headers: { "Holdfast-Time": this.time, "Holdfast-Answered-By": this.cluster, ...mark } });
    const keyTime = this.isBehindAStrippingProxy ? null : headers.get("Holdfast-Key-Time");
    if ((headers.get("Holdfast-Cluster") ?? this.cluster) !== this.cluster) return answer(503, "wrong_cluster");
    if ((keyTime ?? this.time) < this.time - 50 * 60_000) return answer(412, "key_expired");
    if (keyTime > this.time + 5 * 60_000) return answer(412, "clock_ahead");
    if (url.pathname === GREETING) return answer(404, "no_route");
    this.ran.push(headers.get("Idempotency-Key"));
    return answer(200, "done", SUCCESS);
  };

  client(options) {
    return new Holdfast({ nodes: ["http://node"], fetch: this.fetch, patienceMillis: 500, ...options });
  }
}

test("the first change of a client whose clock is hours slow runs", async () => {
  const door = new Doorstep();
  door.time += 3 * 3_600_000;

  assert.deepEqual(await door.client().post("/a", {}), { code: "done" });
});

for (const hours of [1, -1]) {
  test(`a change that was dated before any answer, ${hours} hour off, is not run and can be sent anew`, async () => {
    const door = new Doorstep();
    door.time -= hours * 3_600_000;
    const holdfast = door.client();
    const keyTime = holdfast.now();

    await assert.rejects(holdfast.post("/a", {}, { key: "first", keyTime }), NotRun);
    await holdfast.post("/a", {}, { key: "anew", keyTime: holdfast.now() });
    // Another client cannot know where the time came from.
    await assert.rejects(door.client().post("/a", {}, { key: "first", keyTime }), OutcomeUnknown);

    assert.deepEqual(door.ran, ["anew"]);
  });

  test(`a repeat of a change that ran is never NotRun, though a node's clock is then ${hours} hour off`, async () => {
    const door = new Doorstep();
    const holdfast = door.client();
    const dated = { key: "k", keyTime: holdfast.now() };
    await holdfast.post("/a", {}, dated);
    door.time += hours * 3_600_000;
    await holdfast.get("/a");

    await assert.rejects(holdfast.post("/a", {}, dated), OutcomeUnknown);
  });
}

test("after a reload, a change that ran while the cluster's clock was fast too is not said not to have run", async () => {
  const door = new Doorstep();
  const page = door.client();
  const dated = { key: "k", keyTime: page.now() };
  await page.post("/a", {}, dated);
  door.time -= 3_600_000;

  await assert.rejects(door.client().post("/a", {}, dated), OutcomeUnknown);
  assert.deepEqual(door.ran, ["k"]);
});

// Expected to fail: it is skipped while the bug is there, and fails once it is not.
test("after a reload, a change that a fast clock had dated is known not to have run", async (t) => {
  const door = new Doorstep();
  door.time -= 3_600_000;
  const dated = { key: "k", keyTime: door.client().now() };

  await assert.rejects(door.client().post("/a", {}, dated), OutcomeUnknown, "the known bug is gone");
  assert.deepEqual(door.ran, []);
  t.skip("known bug: journal/bugs/clients-began-without-knowing-their-cluster.md");
});

test("a key that a client made keeps its age in another client", async () => {
  const door = new Doorstep();
  await door.client().post("/a", {});
  door.time += 3 * 3_600_000;
  const later = door.client();
  await later.get("/a");

  await assert.rejects(later.post("/a", {}, { key: door.ran[0] }), (error) => error.cause.code === "key_expired");
});

test("no change is sent through a proxy that strips its key's time", async () => {
  const door = new Doorstep();
  door.isBehindAStrippingProxy = true;

  await assert.rejects(door.client().post("/a", {}), { name: "NotRun", message: /Holdfast-Key-Time/ });
  assert.deepEqual(door.ran, []);
  assert.deepEqual(await door.client().get("/a"), { code: "done" });
});

test("a change does not go to another cluster that has taken the address", async () => {
  const door = new Doorstep();
  const holdfast = door.client();
  await holdfast.get("/a");
  [door.cluster, door.ran] = ["theirs", []];

  await assert.rejects(holdfast.post("/a", {}), (error) => error.cause.code === "wrong_cluster");
  assert.deepEqual(door.ran, []);
});

test("a watch names its cluster when it connects again", async (t) => {
  const urls = [];
  await new Promise((resolve) => {
    const openSocket = (url) => {
      const socket = { close() {} };
      setImmediate(urls.push(url) === 1 ? () => socket.onclose() : resolve);
      return socket;
    };
    t.after(new Doorstep().client({ openSocket }).watch("/w", {}));
  });

  assert.equal(urls[1], "ws://node/w?heartbeat=true&holdfast-cluster=ours");
});

test("the time-out doubles for a slow body too, whatever error ends it", async () => {
  let attempts = 0;
  const fetch = async (_, { signal }) => {
    const text = () =>
      new Promise((resolve, reject) => {
        const timer = setTimeout(resolve, 2500, "7");
        signal.onabort = () => (clearTimeout(timer), reject(new DOMException("As in Firefox.", "AbortError")));
      });
    attempts++;
    return Object.assign(new Response(null, { headers: SUCCESS }), { text });
  };

  assert.equal(await clientOf({ url: "http://node" }, { fetch }).get("/a"), 7);
  assert.ok(attempts > 1);
});

test("a redirect that a browser hides is no refusal of a read", async () => {
  const fetch = async () => Object.defineProperty(Response.error(), "type", { value: "opaqueredirect" });

  await assert.rejects(clientOf({ url: "http://node" }, { fetch }).get("/a"), { name: "UnreadableAnswer", status: 0 });
});

test("a change has the cluster's time after this machine's clock was put right", async (t) => {
  const time = Date.UTC(2027, 0, 1);
  const now = t.mock.method(Date, "now", () => time + 3_600_000);
  const keyTimes = [];
  const fetch = async ({ pathname }, { headers }) => {
    if (pathname !== GREETING) keyTimes.push(Number(headers.get("Holdfast-Key-Time")));
    return new Response(null, { status: pathname === GREETING ? 412 : 200, headers: { ...SUCCESS, "Holdfast-Time": time } });
  };
  const client = new Holdfast({ nodes: ["http://node"], fetch });
  await client.post("/a", {});

  now.mock.mockImplementation(() => time);
  await assert.rejects(client.post("/a", {}, { keyTime: client.now() }), NotRun);
  await client.post("/a", {});

  assert.deepEqual(keyTimes, [time, time]);
});

test("a watch whose greeting failed learns its cluster before its next connection", { timeout: 30_000 }, async (t) => {
  let greetings = 0;
  const fetch = async () => {
    if (greetings++ === 0) throw new TypeError("That node is paused.");
    return new Response(null, { status: 412, headers: { "Holdfast-Time": Date.now(), "Holdfast-Answered-By": "ours" } });
  };
  const sockets = [];
  const openSocket = (url) => sockets[sockets.push({ url, close() {} }) - 1];
  const pause = () => new Promise((resolve) => setTimeout(resolve, 20));
  t.after(new Holdfast({ nodes: ["http://node"], fetch, openSocket }).watch("/w", {}));

  while (greetings < 2 && !t.signal.aborted) await pause().then(() => sockets[0]?.onmessage({ data: "" }));
  await pause();
  sockets[0].onclose();
  while (sockets.length < 2) await pause();

  assert.match(sockets[1].url, /holdfast-cluster=ours/);
});

test("a watch that no greeting has told its cluster stays with it all the same", { timeout: 30_000 }, async (t) => {
  const sockets = [];
  const openSocket = (url) => sockets[sockets.push({ url, close() {} }) - 1];
  const fetch = () => Promise.reject(new TypeError("Only WebSockets get through."));
  const pause = () => new Promise((resolve) => setTimeout(resolve, 20));
  const versions = [];
  t.after(new Holdfast({ nodes: ["http://node"], fetch, openSocket }).watchView("/w", (view) => view, (_, version) => versions.push(version)));

  for (const [at, version] of [10, 1].entries()) {
    while (!sockets[at]) await pause();
    if (!sockets[at].url.includes("holdfast-cluster")) sockets[at].onmessage({ data: JSON.stringify({ version, view: {} }) });
    sockets[at].onclose();
  }

  assert.deepEqual(versions, [10, 1], "the known bug is gone");
  t.skip("known bug: journal/bugs/a-watch-that-missed-its-greeting-changes-clusters.md");
});

for (const status of [404, 401, 200]) {
  test(`a client learns its cluster though a proxy answered its first greetings itself, with ${status}`, async () => {
    const door = new Doorstep();
    let isAway = true;
    const holdfast = door.client({ fetch: async (url, init) => (isAway ? new Response(null, { status }) : door.fetch(url, init)) });
    for (let i = 0; i < 5; i++) await assert.rejects(holdfast.get("/a"));
    isAway = false;
    await holdfast.post("/a", {}, { key: "first" });
    door.cluster = "theirs";

    await assert.rejects(holdfast.post("/a", {}, { key: "second" }), OutcomeUnknown);

    assert.deepEqual(door.ran, ["first"]);
  });
}

test("a proxy that never passes the greeting on is not asked for ever", async (t) => {
  const door = new Doorstep();
  let greetings = 0;
  const fetch = async (url, init) => (url.pathname === GREETING && ++greetings ? new Response(null, { status: 404 }) : door.fetch(url, init));
  const holdfast = door.client({ fetch });
  for (let i = 0; i < 20; i++) await holdfast.post("/a", {});
  assert.equal(greetings, 4);

  const sockets = [];
  t.after(door.client({ fetch, openSocket: () => sockets[sockets.push({ close() {} }) - 1] }).watch("/w", {}));
  const hear = () => new Promise((resolve) => setTimeout(resolve, 20)).then(() => sockets[0]?.onmessage({ data: "" }));
  for (let i = 0; i < 1000 && greetings < 8; i++) await hear();
  for (let i = 0; i < 100; i++) await hear();
  assert.equal(greetings, 8);
});
