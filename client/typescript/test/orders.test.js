// What becomes of an order on Larkfield's page. It is here because it needs no browser.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Holdfast } from "../dist/holdfast.js";

const PAGE = "../../../examples/larkfield/src/main/resources/dev/holdfast/larkfield/page/orders.js";
const CLIENT = new URL("../dist/holdfast.js", import.meta.url);
const source = readFileSync(new URL(PAGE, import.meta.url), "utf8").replace("./holdfast.js", CLIENT);
const { Orders } = await import(`data:text/javascript,${encodeURIComponent(source)}`);

const MINUTE = 60_000;

/** A buyer's tab and clock, and a show of one seat that forgets its keys after an hour. */
class Shop {
  /** The records of the holds that were made. */
  holds = [];
  /** Runs once the show has handled an order, before its answer is on its way. */
  onOrder = () => {};

  #time = Date.UTC(2027, 0, 1);
  #buyersTime;
  #kept = new Map();

  constructor(context, { buyerAheadMinutes = 0 } = {}) {
    const stored = new Map();
    globalThis.sessionStorage = { getItem: (key) => stored.get(key) ?? null, setItem: (key, it) => stored.set(key, it) };
    this.#buyersTime = this.#time + buyerAheadMinutes * MINUTE;
    context.mock.method(Date, "now", () => this.#buyersTime);
  }

  sleep(minutes, setBackMinutes) {
    this.#time += minutes * MINUTE;
    this.#buyersTime += (minutes - setBackMinutes) * MINUTE;
    if (minutes > 60) this.#kept.clear();
  }

  async load() {
    const holdfast = new Holdfast({ nodes: ["http://node"], fetch: (url, init) => this.#fetch(url, init) });
    await holdfast.get("/shows/a");
    return new Orders(holdfast, "/shows/a");
  }

  /** Returns once the show has made the hold, whose answer never comes. */
  async buyUnanswered() {
    const orders = await this.load();
    // A proxy's own error ends the call, as closing the page would.
    this.onOrder = () => ((this.onOrder = () => {}), new Response("", { status: 400 }));
    orders.buy(7);
    await stateAfter(orders, "holding");
  }

  async #fetch({ pathname }, { method, headers, body }) {
    const last = this.holds.at(-1);
    if (pathname === "/.holdfast/greeting") return this.#answer(412, { code: "key_expired" });
    if (pathname.includes("/holds/") && !last) return this.#answer(404, { code: "not_found", detail: "No such hold." });
    if (method === "GET") return this.#answer(200, pathname.includes("/seats/") ? { hold: last?.state === "held" ? last.hold : null } : { ...last });
    const [key, keyTime] = [headers.get("Idempotency-Key"), headers.get("Holdfast-Key-Time") ?? this.#time];
    if (keyTime < this.#time - 50 * MINUTE) return this.#answer(412, { code: "key_expired" });
    if (keyTime > this.#time + 5 * MINUTE) return this.#answer(412, { code: "clock_ahead" });
    if (!this.#kept.has(key)) {
      if (last?.state === "held") return this.#answer(409, { code: "seat_taken" });
      this.holds.push({ hold: `h${this.holds.length}`, buyer: JSON.parse(body).buyer, state: "held", version: 1 });
      this.#kept.set(key, { ...this.holds.at(-1) });
    }
    return this.onOrder() ?? this.#answer(200, this.#kept.get(key));
  }

  #answer(status, body) {
    const mark = { 200: { "Holdfast-Success": "final" }, 409: { "Holdfast-Refusal": "final" } }[status];
    return Response.json(body, { status, headers: { ...mark, "Holdfast-Time": this.#time } });
  }
}

/** Waits until the newest order is in another state than `old`, and returns that. */
async function stateAfter(orders, old) {
  while (orders.all[0].state === old) await new Promise((resolve) => (orders.onChange = resolve));
  return orders.all[0].state;
}

for (const [minutes, setBackMinutes, buyerAheadMinutes] of [[45, 0, 0], [45, 120, -600], [70, 0, 0], [70, 60, 60], [70, 70, 0], [70, 120, 0]]) {
  const sleep = `a sleep of ${minutes} minutes that sets the clock back by ${setBackMinutes}`;

  test(`a reload finds an unanswered order's hold after ${sleep}`, async (t) => {
    const shop = new Shop(t, { buyerAheadMinutes });
    await shop.buyUnanswered();
    shop.sleep(minutes, setBackMinutes);

    assert.equal(await stateAfter(await shop.load(), "unknown"), "held");
  });

  test(`an open page finds an unanswered order's hold after ${sleep}`, async (t) => {
    const shop = new Shop(t, { buyerAheadMinutes });
    const orders = await shop.load();
    shop.onOrder = () => {
      shop.onOrder = () => {};
      shop.sleep(minutes, setBackMinutes);
      throw new TypeError("The connection broke.");
    };
    orders.buy(7);

    assert.equal(await stateAfter(orders, "holding"), "held");
  });
}

for (const rivals of [[], [{ hold: "theirs", buyer: "rival", state: "held", version: 3 }]]) {
  test(`an order whose key and hold have expired stays unanswered, with ${rivals.length} other holds on its seat`, async (t) => {
    const shop = new Shop(t);
    await shop.buyUnanswered();
    shop.holds[0].state = "expired";
    shop.holds.push(...rivals);
    shop.sleep(70, 60);

    assert.equal(await stateAfter(await shop.load(), "unknown"), "unanswered");
    assert.equal(shop.holds.length, 1 + rivals.length);
  });
}

test("a hold that is still held long after its time is followed until it is paid", async (t) => {
  const shop = new Shop(t);
  const first = await shop.load();
  first.buy(7);
  await stateAfter(first, "holding");
  shop.sleep(48 * 60, 0);
  const orders = await shop.load();

  await orders.refresh(orders.openBySeat.get(7));
  assert.equal(orders.all[0].state, "held");

  Object.assign(shop.holds[0], { state: "paid", version: 2 });
  await orders.refresh(orders.openBySeat.get(7));
  assert.equal(orders.all[0].state, "paid");
});

for (const [kept, state] of [[[], "lost"], [[{ state: "expired", version: 2 }], "expired"]]) {
  test(`a paid seat is shown as ${state} once a restore has taken it`, async (t) => {
    const shop = new Shop(t);
    const before = await shop.load();
    before.buy(7);
    await stateAfter(before, "holding");
    Object.assign(shop.holds[0], { state: "paid", version: 9 });
    await before.refresh(before.all[0]);

    shop.holds = kept;
    const orders = await shop.load();
    assert.equal(orders.all[0].state, "paid");
    await orders.refresh(orders.all[0]);

    assert.equal(orders.all[0].state, state);
    assert.equal(orders.openBySeat.size, 0);
  });
}
