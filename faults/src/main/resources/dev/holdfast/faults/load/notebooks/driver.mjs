// Lets TypeScriptDriver use the TypeScript client. Each line in is a command, and each line out is
// a result or a watcher's message, under the id of its command.

import { createInterface } from "node:readline";

const [library, ...nodes] = process.argv.slice(1);
const { Holdfast, NotRun, OutcomeUnknown, Refused, newKey } = await import(library);

/** A client stays with one node until that fails, so it takes several to use them all. */
const CLIENTS_PER_PATIENCE = 8;
const clients = new Map();
const watches = new Map();

function client(patienceMillis) {
  const name = `${patienceMillis}/${Math.floor(Math.random() * CLIENTS_PER_PATIENCE)}`;
  if (!clients.has(name)) clients.set(name, new Holdfast({ nodes, patienceMillis }));
  return clients.get(name);
}

/** `JSON.stringify` refuses a bigint, so one passes through it as a marked string. */
const MARK = newKey();
const MARKED = new RegExp(`"${MARK}(-?\\d+)"`, "g");

function tell(id, fields) {
  const line = JSON.stringify({ id, ...fields }, (_, value) => (typeof value === "bigint" ? MARK + value : value));
  process.stdout.write(`${line.replace(MARKED, "$1")}\n`);
}

async function outcomeOf(call) {
  try {
    return { outcome: "SUCCEEDED", body: (await call()) ?? null };
  } catch (error) {
    if (error instanceof Refused) return { outcome: "REFUSED", status: error.status, body: error.problem };
    // The load never reuses a key, so the checker must see a 422 and not pass it as a doubt.
    if (error.cause?.code === "key_reused") return { outcome: "REFUSED", status: 422, body: error.cause.problem };
    if (error instanceof NotRun) return { outcome: "NOT_RUN", body: String(error.cause) };
    if (error instanceof OutcomeUnknown) return { outcome: "UNKNOWN", body: error.key };
    return { outcome: "THREW", body: String(error) };
  }
}

const commands = {
  async send({ id, method, path, body, key, patienceMillis }) {
    const options = key === "" ? {} : { key };
    tell(id, await outcomeOf(() => client(patienceMillis).send(method, path, body ?? undefined, options)));
  },

  async list({ id, path, patienceMillis }) {
    const all = async () => {
      const ids = [];
      for await (const each of client(patienceMillis).list(path)) ids.push(each);
      return ids;
    };
    tell(id, await outcomeOf(all));
  },

  watch({ id, path }) {
    watches.set(id, new Holdfast({ nodes }).watch(path, { onMessage: (message) => tell(id, { message }) }));
  },

  unwatch({ id }) {
    watches.get(id)();
    watches.delete(id);
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  commands[command.name](command);
}
process.exit();
