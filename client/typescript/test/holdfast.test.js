// What a healthy cluster never says is scripted here. SeatMapIT runs the client against a real one.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { WebSocket, WebSocketServer } from "ws";
import { Holdfast, NotRun, OutcomeUnknown, Refused } from "../dist/holdfast.js";

const HANG_UP = [0];

/** A node that gives each of `answers` in turn, and then the last one again and again. */
async function node(context, ...answers) {
  const seen = [];
  const server = createServer((request, response) => {
    const [status, body] = answers[Math.min(seen.length, answers.length - 1)];
    seen.push({ ...request.headers, url: request.url });
    if (status) response.writeHead(status).end(JSON.stringify(body));
    else request.socket.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { server, seen, url: `http://127.0.0.1:${server.address().port}` };
}

const clientOf = ({ url }, options) => new Holdfast({ nodes: [url], ...options });

test("every attempt has the same key, and those after a doubtful one are marked as repeats", async (t) => {
  const one = await node(t, [429], HANG_UP, [503], [201, { hold: "h1" }]);
  const credentials = async () => ({ Authorization: "Bearer secret" });

  assert.deepEqual(await clientOf(one, { credentials }).post("/a", {}), { hold: "h1" });

  assert.deepEqual(one.seen.map((it) => it.attempt), ["1", "1", "2", "2"]);
  assert.equal(new Set(one.seen.map((it) => it["idempotency-key"])).size, 1);
  assert.ok(one.seen.every((it) => it.authorization === "Bearer secret"));
});

test("a refusal is final, and keeps the problem's fields", async (t) => {
  const one = await node(t, [503], [409, { code: "seat_taken", version: 7 }]);

  const error = await clientOf(one).post("/a", {}).catch((it) => it);

  assert.ok(error instanceof Refused);
  assert.deepEqual([error.status, error.code, error.problem.version], [409, "seat_taken", 7]);
});

test("a call that was only ever turned away was not run", async (t) => {
  const [busy, dead] = [await node(t, [429]), await node(t)];
  dead.server.close();

  for (const one of [busy, dead]) {
    const stop = new AbortController();
    // Giving up between attempts, as one that is cut short may have run.
    const fetchOnce = (url, init) => fetch(url, { ...init, signal: null }).finally(() => stop.abort());
    await assert.rejects(clientOf(one, { fetch: fetchOnce }).post("/a", {}, { signal: stop.signal }), NotRun);
  }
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

test("a watch without a WebSocket says at once what to do", (t) => {
  const builtIn = globalThis.WebSocket;
  t.after(() => (globalThis.WebSocket = builtIn));
  globalThis.WebSocket = undefined;

  assert.throws(() => new Holdfast({ nodes: ["http://127.0.0.1:1"] }).watch("/w", {}), /openSocket/);
});
