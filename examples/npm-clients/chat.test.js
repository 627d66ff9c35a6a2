import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";
import { WebSocket } from "ws";
import { folderOf, startCluster, until } from "./cluster.js";

let cluster;
before(async () => (cluster = await startCluster("chat", folderOf("chat"))));
after(() => cluster?.stop());

const addressOf = (node, room, name) => `${node.http.replace("http", "ws")}/rooms/${room}/live?name=${name}`;

async function enter(context, room, name, node = cluster.nodes[0]) {
  const socket = new WebSocket(addressOf(node, room, name));
  const guest = { socket, heard: [], closed: new Promise((resolve) => socket.on("close", resolve)) };
  socket.on("message", (data) => guest.heard.push(JSON.parse(data)));
  socket.on("error", () => {});
  context.after(() => socket.terminate());
  await once(socket, "open");
  return guest;
}

const goneFor = (guest) => guest.heard.filter((it) => it.is === "GONE").map((it) => it.guest);
const linesOf = (guest) => guest.heard.filter((it) => it.text).map((it) => it.text);

test("a refusal is an HTTP answer, and so is a request that does not upgrade", async () => {
  const [, response] = await once(new WebSocket(addressOf(cluster.nodes[0], "door", "")), "unexpected-response");
  response.resume();

  assert.equal(response.statusCode, 400);
  const plain = await fetch(`${cluster.nodes[0].http}/rooms/door/live?name=ann`);
  assert.deepEqual([plain.status, plain.headers.get("Sec-WebSocket-Version")], [400, "13"]);
});

test("fragments are joined, a ping between them is answered, and a close is echoed", async (t) => {
  const ann = await enter(t, "pieces", "ann");
  const whole = Buffer.from('{"text":"café"}');

  ann.socket.send(whole.subarray(0, 13), { binary: false, fin: false });
  ann.socket.ping("there?");
  assert.equal(String((await once(ann.socket, "pong"))[0]), "there?");
  ann.socket.send(whole.subarray(13), { binary: false });

  await until("the line comes back", () => linesOf(ann).includes("café"));
  ann.socket.close(4001);
  assert.equal(await ann.closed, 4001);
});

test("bad input closes its own socket with a code that says why", async (t) => {
  const bystander = await enter(t, "rough", "bystander");
  const half = Buffer.alloc(600_000);
  const cases = [
    [1007, (socket) => socket.send("not JSON")],
    [1007, (socket) => socket.send(Buffer.from([0xff, 0xfe]), { binary: false })],
    [1009, (socket) => socket.send(Buffer.alloc((1 << 20) + 1))],
    [1009, (socket) => (socket.send(half, { fin: false }), socket.send(half))],
    [1002, (socket) => socket.send("{}", { mask: false })],
  ];

  for (const [code, misbehave] of cases) {
    const guest = await enter(t, "rough", "rowdy");
    misbehave(guest.socket);
    assert.equal(await guest.closed, code);
  }

  await until("each has been seen to go", () => goneFor(bystander).length === cases.length);
});

test("a guest who does not read is dropped, and a fast talker loses nothing", async (t) => {
  const talker = await enter(t, "loud", "talker");
  const sleeper = await enter(t, "loud", "sleeper");
  sleeper.socket.pause();
  const lines = Array.from({ length: 12_000 }, (_, i) => String(i).padEnd(2000));

  for (let sent = 0; sent < lines.length; sent += 1000) {
    lines.slice(sent, sent + 1000).forEach((text) => talker.socket.send(JSON.stringify({ text })));
    await until("the talker has heard itself", () => linesOf(talker).length === sent + 1000);
  }

  await until("the sleeper is gone", () => goneFor(talker).includes("sleeper"));
  assert.deepEqual(linesOf(talker), lines);
});

test("when the owner's node dies its own guests are seen to go, and the others stay", async (t) => {
  const { owner, others } = await cluster.placeOf("room", "struck");
  const stayer = await enter(t, "struck", "stayer", others[0]);
  await enter(t, "struck", "lost", owner);

  stayer.socket.send('{"text":"before"}');
  cluster.kill(owner);
  stayer.socket.send('{"text":"after"}');

  await until("the lost guest is gone", () => goneFor(stayer).length > 0);
  assert.deepEqual([goneFor(stayer), linesOf(stayer)], [["lost"], ["before", "after"]]);
});
