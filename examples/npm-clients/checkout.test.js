import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";
import Stripe from "stripe";
import { folderOf, startCluster, until } from "./cluster.js";

const API_KEY = "sk_test_local";
const SECRET = "whsec_local";
const folder = folderOf("checkout");

/** What the provider has done, once for each idempotency key. */
const acts = [];
const answers = new Map();
let beforeAnswering = async () => {};
let cluster;

const provider = createServer(async (request, response) => {
  const form = new URLSearchParams(await text(request));
  const key = request.headers["idempotency-key"];
  if (request.headers.authorization !== `Bearer ${API_KEY}`) return void response.writeHead(401).end();
  if (!answers.has(key)) answers.set(key, act(request, form));
  await beforeAnswering(request.url);
  const [status, body] = answers.get(key);
  response.writeHead(status).end(JSON.stringify(body));
});

function act({ url, headers }, form) {
  const captured = /^\/v1\/payment_intents\/pi_(.+)\/capture$/.exec(url)?.[1];
  const order = captured ?? form.get("metadata[order]");
  if (!captured && (headers["content-type"] !== "application/x-www-form-urlencoded" || form.get("capture_method") !== "manual")) return [400, {}];
  if (form.get("payment_method") === "pm_card_chargeDeclined") return [402, { error: { code: "card_declined" } }];
  acts.push(`${captured ? "capture" : "authorize"} ${order}`);
  return [200, { id: `pi_${order}`, object: "payment_intent" }];
}

const pay = (node, order, card) =>
  fetch(`${node.http}/orders/${order}/payment`, {
    method: "POST",
    headers: { "Idempotency-Key": `pay-${order}` },
    body: JSON.stringify({ cents: 500, card }),
  });

const stateOf = async (order) => (await (await fetch(`${cluster.nodes[0].http}/orders/${order}`)).json()).state;

before(async () => {
  writeFileSync(join(folder, "api-key"), API_KEY);
  writeFileSync(join(folder, "webhook-secret"), SECRET);
  await once(provider.listen(0, "127.0.0.1"), "listening");
  const address = `http://127.0.0.1:${provider.address().port}`;
  cluster = await startCluster("checkout", folder, `--set=provider=${address}`, `--set=secrets=${folder}`);
});

after(async () => {
  await cluster?.stop();
  provider.close().closeAllConnections();
});

test("one request is told that the card was declined", async () => {
  const answer = await pay(cluster.nodes[0], "poor", "pm_card_chargeDeclined");

  assert.deepEqual([answer.status, (await answer.json()).code], [402, "declined"]);
});

test("a refund that stripe has signed is believed, and a forged one is not", async () => {
  assert.deepEqual(await (await pay(cluster.nodes[0], "returned", "pm_card_visa")).json(), { state: "PAID" });
  const charge = { payment_intent: "pi_returned", refunded: true, metadata: { order: "returned" }, description: "Café" };
  const payload = JSON.stringify({ type: "charge.refunded", data: { object: charge } }, null, 2);
  const sign = (options) => Stripe.webhooks.generateTestHeaderString({ payload, secret: SECRET, ...options });
  const deliver = async (body, signature) => {
    const headers = signature ? { "Stripe-Signature": signature } : {};
    return (await fetch(`${cluster.nodes[1].http}/webhooks/stripe`, { method: "POST", headers, body })).status;
  };

  assert.equal(await deliver(payload), 400);
  assert.equal(await deliver(payload, sign({ secret: "whsec_guessed" })), 400);
  assert.equal(await deliver(payload.replace("Café", "Cafe"), sign()), 400);
  assert.equal(await deliver(payload, sign({ timestamp: Math.floor(Date.now() / 1000) - 600 })), 400);
  assert.equal(await stateOf("returned"), "PAID");

  assert.equal(await deliver(payload, sign()), 204);
  await until("the order is refunded", async () => (await stateOf("returned")) === "REFUNDED");
});

test("a backup has an open call's form, and neither it nor any log has the token", async () => {
  const backup = join(folder, "backup");
  let backingUp;
  beforeAnswering = () => (backingUp ??= cluster.command("backup", backup));
  assert.equal((await pay(cluster.nodes[0], "copied", "pm_card_copied")).ok, true);
  await until("the order is paid", async () => (await stateOf("copied")) === "PAID");

  const textIn = (path) => (statSync(path).isFile() ? readFileSync(path, "latin1") : readdirSync(path).map((it) => textIn(join(path, it))).join());
  assert.ok(textIn(backup).includes("pm_card_copied"));
  assert.ok(![backup, join(folder, "cluster", "logs")].some((dir) => textIn(dir).includes(API_KEY)));
});

test("one request is told paid, though its owner is killed after the capture and before its answer", async () => {
  const { owner, others } = await cluster.placeOf("order", "struck");
  let killed = false;
  beforeAnswering = async (path) => {
    if (path.endsWith("/capture") && !killed) killed = cluster.kill(owner);
  };

  const answer = await pay(others[0], "struck", "pm_card_visa");

  assert.ok(killed);
  assert.deepEqual([answer.status, await answer.json()], [200, { state: "PAID" }]);
  assert.deepEqual(await (await pay(others[1], "struck", "pm_card_visa")).json(), { state: "PAID" });
  assert.deepEqual(acts.filter((it) => it.endsWith("struck")), ["authorize struck", "capture struck"]);
});
