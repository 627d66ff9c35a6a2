import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { WebsocketProvider } from "y-websocket";
import * as Y from "yjs";
import { folderOf, startCluster, until } from "./cluster.js";

function edit(context, node, name) {
  const doc = new Y.Doc();
  // Otherwise the editors of one process would tell each other, past the server.
  const options = { WebSocketPolyfill: WebSocket, disableBc: true };
  const provider = new WebsocketProvider(`${node.http.replace("http", "ws")}/documents`, "essay", doc, options);
  const editor = { name, provider, text: doc.getText("body"), closes: 0 };
  provider.on("connection-close", () => editor.closes++);
  provider.awareness.setLocalStateField("name", name);
  context.after(() => (provider.destroy(), doc.destroy()));
  return editor;
}

test("editors converge through the death of the document's owner, and none has to reconnect", async (t) => {
  const cluster = await startCluster("documents", folderOf("documents"));
  t.after(cluster.stop);
  const { owner, others } = await cluster.placeOf("document", "essay");
  const editors = [..."abcd"].map((name, i) => edit(t, others[i % 2], name));
  await until("all see each other", () => editors.every((it) => it.provider.synced && it.provider.awareness.getStates().size === 4));

  for (let round = 0; round < 500; round++) {
    for (const { text, name, provider } of editors) {
      text.insert(Math.floor(Math.random() * (text.length + 1)), name);
      provider.awareness.setLocalStateField("cursor", round);
    }
    if (round === 250) cluster.kill(owner);
    await sleep(2);
  }

  await until("all have every edit", () => editors.every(({ text }) => text.length === 2000));
  const essay = editors[0].text.toString();
  editors.forEach((it) => assert.deepEqual([it.text.toString(), it.closes], [essay, 0]));

  // The first newcomer's state takes the place of the stored updates, and the second gets that.
  editors.forEach((it) => it.provider.destroy());
  for (const name of "ef") {
    const newcomer = edit(t, others[0], name);
    await until(`${name} is in step`, () => newcomer.provider.synced && newcomer.text.length === 2000);
    assert.equal(newcomer.text.toString(), essay);
    await sleep(200);
  }
});
