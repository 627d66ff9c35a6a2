// Runs the chat behind the proxies' settings that deploy/proxies recommends.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { Agent, createServer, get } from "node:http";
import { get as getSecurely } from "node:https";
import { connect } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { folderOf, startCluster, until } from "./cluster.js";

const folder = folderOf("proxies");
const nginxPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`).join("");
const proxies = [
  {
    name: "nginx",
    file: "nginx.conf",
    wrap: (settings) => `daemon off; pid nginx.pid; events {} http { access_log off; ${nginxPaths}\n${settings}}`,
    flags: ["-p", folder, "-e", "nginx.log", "-c"],
  },
  { name: "haproxy", file: "haproxy.cfg", wrap: (settings) => settings, flags: ["-q", "-n", "100", "-f"] },
];
const missing = proxies.find(({ name }) => !existsSync(`/usr/sbin/${name}`));
let cluster;

async function start(proxy, port, nodes, tls = "") {
  const settings = readFileSync(join(import.meta.dirname, "../../deploy/proxies", proxy.file), "utf8")
    .replace(/host(\d):7000/g, (_, n) => new URL(nodes[n - 1].http).host)
    .replace(/(server n(\d) .*)port 7001/g, (_, line, n) => `${line}port ${new URL(nodes[n - 1].admin).port}`)
    .replace(/\*:(8080|8443)/, `127.0.0.1:${port}`)
    .replaceAll("/etc/holdfast/tls", tls)
    .replaceAll("/etc/holdfast/site.pem", join(tls, "identity.pem"));
  writeFileSync(join(folder, proxy.file), proxy.wrap(settings));
  proxy.address = `127.0.0.1:${port}`;
  proxy.process = spawn(`/usr/sbin/${proxy.name}`, [...proxy.flags, join(folder, proxy.file)], { stdio: "inherit" });
  await until(`${proxy.name} listens`, () => proxy.process.exitCode !== null || isListening(port));
}

async function isListening(port) {
  const socket = connect(port, "127.0.0.1");
  return once(socket, "connect").then(() => socket.destroy(), () => null);
}

async function enter(context, proxy, room, name) {
  const socket = new WebSocket(`ws://${proxy.address}/rooms/${room}/live?name=${name}`);
  const guest = { name, socket, heard: [], closed: new Promise((resolve) => socket.on("close", resolve)) };
  socket.on("message", (data) => guest.heard.push(JSON.parse(data)));
  socket.on("error", () => {});
  context.after(() => socket.terminate());
  await once(socket, "open");
  return guest;
}

const goneFor = (guest) => guest.heard.filter((it) => it.is === "GONE").map((it) => it.guest);
const linesOf = (guest) => guest.heard.filter((it) => it.text).map((it) => it.text);

describe("behind a proxy", { skip: missing && `${missing.name} is not installed` }, () => {
  before(async () => {
    cluster = await startCluster("chat", folder);
    await Promise.all(proxies.map((proxy, i) => start(proxy, cluster.sparePorts[i], cluster.nodes)));
  });
  after(() => (proxies.forEach((it) => it.process?.kill()), cluster?.stop()));

  for (const proxy of proxies) {
    test(`${proxy.name} carries a head as long as a node allows`, async () => {
      const filler = "x".repeat(15_000);
      const answer = await fetch(`http://${proxy.address}/.holdfast/map?a=${filler}`, { headers: { filler } });
      await answer.text();
      assert.equal(answer.status, 200);
    });

    test(`${proxy.name} passes on a refusal, messages, pings and both kinds of close`, async (t) => {
      const [, refusal] = await once(new WebSocket(`ws://${proxy.address}/rooms/door/live?name=`), "unexpected-response");
      assert.equal(refusal.resume().statusCode, 400);

      const [ann, bob, eve] = await Promise.all(["ann", "bob", "eve"].map((name) => enter(t, proxy, proxy.name, name)));
      bob.socket.send('{"text":"café"}');
      await until("the line arrives", () => linesOf(ann).includes("café"));
      ann.socket.ping("there?");
      assert.equal(String((await once(ann.socket, "pong"))[0]), "there?");

      eve.socket.send("not JSON");
      assert.equal(await eve.closed, 1007);
      bob.socket.terminate();
      await until("both are seen to go", () => goneFor(ann).length === 2);
    });
  }

  test("a node pings a quiet socket before either proxy would close it", async (t) => {
    const guests = await Promise.all(proxies.map((proxy) => enter(t, proxy, "quiet", proxy.name)));
    const firstEventOf = ({ socket, closed }) => Promise.race([once(socket, "ping").then(() => "ping"), closed]);

    assert.deepEqual(await Promise.all(guests.map(firstEventOf)), ["ping", "ping"]);
  });

  test("when the owner's node dies only its own guests are closed, and they can come back", async (t) => {
    const guests = [];
    for (const proxy of proxies) {
      for (const n of [1, 2, 3]) guests.push({ proxy, ...(await enter(t, proxy, "struck", proxy.name + n)) });
    }

    cluster.kill((await cluster.placeOf("room", "struck")).owner);
    const isOpen = (guest) => guest.socket.readyState === WebSocket.OPEN;
    await until("each proxy has lost one", () => guests.filter(isOpen).length === 4);
    const lost = guests.filter((it) => !isOpen(it));
    for (const { proxy, name } of lost) (await enter(t, proxy, "struck", `${name}again`)).socket.send('{"text":"back"}');

    for (const stayer of guests.filter((it) => !lost.includes(it))) {
      await until("the lost guests are gone", () => goneFor(stayer).length === 2 && linesOf(stayer).length === 2);
      assert.deepEqual(goneFor(stayer).sort(), lost.map((it) => it.name).sort());
    }
  });

  // The chat sends no long heads, so these come last, and put a stand-in behind the proxy.
  for (const [i, proxy] of proxies.entries()) {
    test(`${proxy.name} carries a reply's longest head, and shuts nobody out after failed requests`, async (t) => {
      const filler = "x".repeat(15_000);
      const standIn = createServer((request, response) => (request.url === "/fail" ? request.socket.destroy() : response.writeHead(200, { filler }).end()));
      await once(standIn.listen(0, "127.0.0.1"), "listening");
      t.after(() => (standIn.close(), standIn.closeAllConnections()));
      const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (standIn.address()).port}`;
      proxy.process.kill();
      await once(proxy.process, "exit");
      await start(proxy, cluster.sparePorts[i], Array(3).fill({ http: url, admin: url }));

      for (let round = 0; round < 4; round++) {
        // HAProxy passes the hang-up on, and nginx answers 502.
        assert.ok(!(await fetch(`http://${proxy.address}/fail`).catch(() => null))?.ok);
        const answer = await fetch(`http://${proxy.address}/long`);
        assert.deepEqual([answer.status, answer.headers.get("filler")], [200, filler]);
      }
    });
  }

  // Of nginx's default of 512 connections, the clients take 200, and their requests to a paused node as many.
  test("nginx keeps room for its clients after each node in turn has paused", async (t) => {
    const [nginx] = proxies;
    const clients = 200;
    const held = [];
    let paused = -1;
    const standIns = [0, 1, 2].map((n) => createServer({ keepAliveTimeout: 0 }, (_, response) => (n === paused ? held.push(response) : response.end())));
    await Promise.all(standIns.map((it) => once(it.listen(0, "127.0.0.1"), "listening")));
    const agent = new Agent({ keepAlive: true });
    t.after(() => (agent.destroy(), standIns.forEach((it) => (it.close(), it.closeAllConnections()))));
    nginx.process.kill();
    await once(nginx.process, "exit");
    const urls = standIns.map((it) => `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (it.address()).port}`);
    await start(nginx, cluster.sparePorts[0], urls.map((url) => ({ http: url, admin: url })));

    const failures = [];
    const ask = () => new Promise((resolve) => get(`http://${nginx.address}/`, { agent }, (it) => it.resume().on("end", () => resolve(it.statusCode))).on("error", resolve));
    for (const n of [0, 1, 2]) {
      paused = n;
      const crowd = Array.from({ length: clients }, async () => {
        while (paused === n && failures.length === 0) {
          const status = await ask();
          if (status !== 200) failures.push(status);
        }
      });
      await until("all wait for the paused node", () => held.length === clients || failures.length > 0);
      await sleep(3000); // Longer than the settings keep anything waiting but an answer.
      paused = -1;
      held.splice(0).forEach((it) => it.end());
      await Promise.all(crowd);
      assert.deepEqual(failures, []);
    }
  });
});

describe("behind a proxy, with TLS", { skip: missing && `${missing.name} is not installed` }, () => {
  const secured = proxies.map((it) => ({ ...it, file: it.file.replace(".", "-tls.") }));
  const home = folderOf("proxies-tls");
  let nodes, ports, stop;
  before(async () => void ({ nodes, sparePorts: ports, stop } = await startCluster("chat", home, "--tls")));
  after(() => (secured.forEach((it) => it.process?.kill()), stop?.()));

  for (const [i, proxy] of secured.entries()) {
    test(`${proxy.name} differs from its plain settings only by TLS, and carries a request and a socket`, async (t) => {
      const [plain, withTls] = [proxies[i], proxy].map(({ file }) =>
        readFileSync(join(import.meta.dirname, "../../deploy/proxies", file), "utf8").split("\n").filter((it) => !/#|ssl|:8080|proxy_pass/.test(it)),
      );
      assert.deepEqual(withTls, plain);

      const tls = join(home, "cluster/tls/localhost");
      await start(proxy, ports[i], nodes, tls);
      const ca = readFileSync(join(tls, "ca.pem"));
      const [answer] = await once(getSecurely(`https://${proxy.address}/.holdfast/map`, { ca, agent: false }), "response");
      assert.equal(answer.statusCode, 200);
      assert.equal(JSON.parse(Buffer.concat(await answer.toArray()).toString()).nodes.length, nodes.length);

      const socket = new WebSocket(`wss://${proxy.address}/rooms/secret/live?name=${proxy.name}`, { ca });
      t.after(() => socket.terminate());
      await once(socket, "open");
      socket.ping("there?");
      assert.equal(String((await once(socket, "pong"))[0]), "there?");
    });
  }
});
