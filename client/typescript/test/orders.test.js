// When Larkfield's page repeats an order after a reload. It is here because it needs no browser.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

const PAGE = "../../../examples/larkfield/src/main/resources/dev/holdfast/larkfield/page/orders.js";
const CLIENT = new URL("../dist/holdfast.js", import.meta.url);
const source = readFileSync(new URL(PAGE, import.meta.url), "utf8").replace("./holdfast.js", CLIENT);
const { Orders } = await import(`data:text/javascript,${encodeURIComponent(source)}`);

/** Whether an unanswered order is sent again by a reload so much later, with the clock set back so far. */
function isRepeated(context, { afterMinutes, setBackMinutes = 0 }) {
  const stored = new Map();
  globalThis.sessionStorage = { getItem: (key) => stored.get(key) ?? null, setItem: (key, it) => stored.set(key, it) };
  let now = Date.UTC(2027, 0, 1);
  context.mock.method(Date, "now", () => now);
  let posts = 0;
  const silent = { post: () => new Promise(() => posts++) };

  new Orders(silent, "/shows/a").buy(7);
  now += (afterMinutes - setBackMinutes) * 60_000;
  new Orders(silent, "/shows/a");
  return posts === 2;
}

test("a reload repeats an order while its key is kept, also after a small correction of the clock", (t) => {
  assert.ok(isRepeated(t, { afterMinutes: 50 }));
  assert.ok(isRepeated(t, { afterMinutes: 0, setBackMinutes: 0.5 }));
});

test("but not later", (t) => {
  assert.ok(!isRepeated(t, { afterMinutes: 70 }));
});

test("nor once the clock has been set back to before the order", (t) => {
  assert.ok(!isRepeated(t, { afterMinutes: 70, setBackMinutes: 120 }));
});

// Expected to fail: it is skipped while the bug is there, and fails the build once it is not.
test("nor once it has been set back to just after the order", (t) => {
  assert.ok(isRepeated(t, { afterMinutes: 70, setBackMinutes: 60 }), "the known bug is gone");
  t.skip("known bug: journal/bugs/order-resent-after-its-key-expired.md");
});
