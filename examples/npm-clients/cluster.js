// Starts a real cluster of three nodes that runs one of the examples.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const root = join(import.meta.dirname, "../..");

/** Waits for a truthy result, and returns it. The limit only tells "never" from "slowly". */
export async function until(what, condition) {
  for (const deadline = Date.now() + 180_000; Date.now() < deadline; await sleep(20)) {
    const result = await condition();
    if (result) return result;
  }
  assert.fail(`waited in vain until ${what}`);
}

export function folderOf(example) {
  const folder = join(import.meta.dirname, "target", example);
  rmSync(folder, { recursive: true, force: true });
  mkdirSync(folder, { recursive: true });
  return folder;
}

export async function startCluster(example, folder, ...options) {
  const ports = await reservePorts();
  const jar = join(root, "examples", example, "target", `holdfast-${example}.jar`);
  const log = openSync(join(folder, "cluster.log"), "a");
  const launcher = spawn(
    join(root, "holdfast"),
    ["cluster", `--app=${jar}`, `--dir=${folder}/cluster`, `--base-port=${ports.base}`, "--nodes=3"]
      // With this grace the balancer moves nothing, so only a kill changes an owner.
      .concat("--node-option=--rehearsal=0s", "--node-option=--repair-grace=1h", options),
    { stdio: ["ignore", log, log] },
  );
  const exited = once(launcher, "exit");
  const description = join(folder, "cluster", "cluster.json");
  await until("the cluster has started", () => launcher.exitCode !== null || existsSync(description));
  const { nodes } = JSON.parse(readFileSync(description, "utf8"));
  return {
    nodes,
    sparePorts: [ports.base + 97, ports.base + 98],
    /** Returns an object's owner, and the other nodes. */
    async placeOf(type, id) {
      const owner = await until(`${id} has an owner`, async () => {
        const place = await (await fetch(`${nodes[0].admin}/objects/${type}/${id}`)).json();
        return nodes.find((node) => node.name === place.owner);
      });
      return { owner, others: nodes.filter((node) => node !== owner) };
    },
    /** Runs one of the operator's commands. */
    command: (...words) => promisify(execFile)(join(root, "holdfast"), [...words, `--admin=${new URL(nodes[0].admin).host}`]),
    kill: (node) => process.kill(node.pid, "SIGKILL"),
    async stop() {
      launcher.kill("SIGINT");
      await exited;
      ports.claim.close();
    },
  };
}

/** Claims a block of ports by listening on its last, as the Java tests' PortBlock does. */
async function reservePorts() {
  for (let base = 17_000; base < 32_700; base += 100) {
    const claim = await listen(base + 99);
    const probes = claim ? await Promise.all(Array.from({ length: 99 }, (_, i) => listen(base + i))) : [null];
    probes.forEach((probe) => probe?.close());
    if (probes.every(Boolean)) return { base, claim };
    claim?.close();
  }
  throw new Error("found no free block of ports");
}

function listen(port) {
  const server = createServer().listen(port, "127.0.0.1");
  return once(server, "listening").then(() => server, () => null);
}
