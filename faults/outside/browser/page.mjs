// Writes, reads and watches desks in a page that has the TypeScript client, and keeps what it sees for check.py.

const record = [];
const loops = [];
let isOver = false;

const say = (line) => record.push({ ...line, at: Date.now() });
const below = (bound) => Math.floor(Math.random() * bound);

export const takeRecord = () => record.splice(0);

export async function finish() {
  isOver = true;
  await Promise.all(loops);
}

export function begin(number, desks, writers, readers) {
  const [holdfast, user] = [new globalThis.Holdfast(), `user${number}`];
  let ops = number * 10_000_000;

  async function send(is, desk, call) {
    const line = { is, desk, op: ++ops, user, began: Date.now() };
    try {
      say({ ...line, end: "ok", seen: await call(`/desks/${desk}?nonce=${line.op}`, line.op) });
    } catch (error) {
      say({ ...line, end: error.name, why: String(error) });
    }
  }
  async function repeat(work) {
    for (;;) {
      if (isOver) return;
      await work();
      await new Promise((resolve) => setTimeout(resolve, 300 - (Date.now() % 300)));
    }
  }
  const entry = (op) => ({ op, pad: below(60) ? "" : "é座".repeat(below(40_000)), refuse: !below(5), mute: !below(50) });
  const write = () => send("write", desks[below(desks.length)], (path, op) => holdfast.post(path, entry(op)));
  const read = () => send("read", desks[Math.floor(Date.now() / 20_000) % desks.length], (path) => holdfast.get(path));
  for (let i = 0; i < writers + readers; i++) loops.push(repeat(i < writers ? write : read));

  for (const desk of desks) {
    let began; // When the connection was asked for, until its first view.
    holdfast.watchView(
      () => {
        began = Date.now();
        return `/desks/${desk}/feed`;
      },
      ({ n, sum }, { op }) => ({ n: n + 1, sum: (sum * 31 + op) % 1_000_000_007 }),
      ({ n, sum }, version) => {
        say({ is: "view", desk, watch: `${user}-${desk}`, version, began, seen: { n, sum } });
        began = undefined;
      },
    );
  }
}
