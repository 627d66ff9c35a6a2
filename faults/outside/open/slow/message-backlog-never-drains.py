"""Each of twelve objects sends its own receiver a steady stream of messages, which keeps that busy for two thirds of the time. Once, each also sends a burst.
The receivers have time to spare, so their backlogs must shrink afterwards.

docs/architecture.md: "A burst may queue for as long as it takes". docs/guide.md: "A busy node may delay a message by 60 ms".
The control has no burst. Any stall would make one, so its streams also skip a step whenever their receiver is behind.
"""

import sys
import threading
import time

from staging.rig import Rig, lab, staged, verdict

CONTROL, SECONDS, PAIRS = "--control" in sys.argv, 80, range(12)
MORE = r"""static final Message<Long> JOB = new Message<>("worker", "job", Long.class);
static final class Worker { final Counter done, busyMicros; final Cell<Long> lagMillis;
  Worker(Context self) { done = self.counter("done"); busyMicros = self.counter("busy"); lagMillis = self.cell("lag", Long.class);
    self.on(JOB, sentAt -> {
      long began = System.nanoTime();
      java.util.concurrent.locks.LockSupport.parkNanos(2_900_000); // Stands for 3 ms of work.
      busyMicros.add((System.nanoTime() - began) / 1000); done.next(); lagMillis.set(self.now().toEpochMilli() - sentAt); }); }
  Reply show(Request r) { return Reply.ok(List.of(done.get(), busyMicros.get(), lagMillis.get().orElse(0L))); } }
static final class Desk { final Context self; final Counter sent; final Sender<Long> jobs;
  Desk(Context self) { this.self = self; sent = self.counter("sent"); jobs = self.sender(JOB); }
  Reply order(Request r) { for (long i = r.query("count", 1, 1, 99999); i > 0; i--) { jobs.send(self.id(), self.now().toEpochMilli()); sent.next();
      } return Reply.ok(sent.get()); } }"""
DEFINE = 'app.type("worker", Worker::new).get("/workers/{id}", Worker::show); app.type("desk", Desk::new).post("/desks/{id}", Desk::order);'
with Rig(lab(MORE=MORE, DEFINE=DEFINE), 26300) as rig:
    sent, began = {}, time.monotonic()

    def stream(pair):
        for tick in range(SECONDS * 10):
            time.sleep(max(0, began + tick / 10 - time.monotonic()))
            if time.monotonic() > began + SECONDS - 4:
                return
            if CONTROL and sent.get(pair, 0) - rig.get(f"/workers/{pair}")[0] > 42:
                continue
            count = min(21, 1 + tick // 8) + (2000 if tick == 200 and not CONTROL else 0)
            status, it = rig.ask("n1", "POST", f"/desks/{pair}?count={count}")
            if status == 200:
                sent[pair] = it

    streams = [threading.Thread(target=stream, args=(pair,), daemon=True) for pair in PAIRS]
    for each in streams:
        each.start()

    def look(second):
        time.sleep(max(0, began + second - time.monotonic()))
        return [(*rig.get(f"/workers/{pair}"), sent[pair], time.monotonic()) for pair in PAIRS]

    broken = []
    for pair, (done, busy, _, out, at), (done2, busy2, lag, out2, at2) in zip(PAIRS, look(30), look(SECONDS - 5)):
        share, needed = (busy2 - busy) / 1e6 / (at2 - at), (busy2 - busy) / 1e6 / (done2 - done) * 210
        where = "on one node" if rig.where("desk", pair)["owner"] == rig.where("worker", pair)["owner"] else "on two nodes"
        print(
            (
                f"{where}, the backlog went from {out - done} to {out2 - done2}, and the last message was {lag} ms late; the receiver was "
                f"busy {share:.0%} of the time, and the stream needs {needed:.0%}"
            )
        )
        staged(needed < 0.9, "the machine is too slow")
        if out2 - done2 > max(out - done, 500):
            broken.append(
                f"HANG: a backlog grew from {out - done} to {out2 - done2} messages, while its receiver idled {1 - share:.0%} of the time"
            )
    for each in streams:
        each.join(30)
verdict(broken)
