"""A small steady sale with its provider, which times each hold's charge. Importing it moves the script into a loopback network of its own."""

import asyncio
import collections
import dataclasses
import itertools
import json
import random
import re
import sys
import threading
import time

from staging.rig import staged, within
from staging.sale import say

CONTROL = "--control" in sys.argv
now = time.monotonic


@dataclasses.dataclass
class Hold:
    asked: float = None  # when its request was sent
    granted: float = None  # when the 201 came
    charged: float = None  # when the first attempt reached a provider that was up
    state: str = None


async def message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return head, await reader.readexactly(int(length[1]) if length else 0)


class Counter:
    """The provider approves each call after `delay` seconds, answers 503 while `down`, and closes connections beyond `cap` at once."""

    def __init__(s, port, delay, cap=10**9):
        s.delay, s.cap, s.down, s.connections, s.rate, s.ports, s.show = delay, cap, False, 0, 0, [], "hot"
        s.holds, s.served, s.statuses, s.idle, s.tasks = (
            collections.defaultdict(Hold),
            [],
            collections.Counter(),
            collections.defaultdict(list),
            set(),
        )
        s.flags, s.loop = ["--set", f"payments=http://127.0.0.1:{port}"], asyncio.new_event_loop()
        s.server = s.loop.run_until_complete(asyncio.start_server(s.serve, "127.0.0.1", port, backlog=4096))
        s.crowd = s.loop.create_task(s.buy_on())
        threading.Thread(target=s.loop.run_forever, daemon=True).start()

    async def serve(s, reader, writer):
        s.connections += 1
        try:
            admitted = s.connections <= s.cap
            while admitted:
                head, body = await message(reader)
                if s.down:
                    writer.write(b"HTTP/1.1 503 Down\r\nContent-Length: 0\r\n\r\n")
                    continue
                hold, is_charge = s.holds[json.loads(body)["hold"]], head.startswith(b"POST /charges")
                s.served.append((now(), is_charge, hold))
                if is_charge and not hold.charged:
                    hold.charged = now()
                await asyncio.sleep(s.delay)
                writer.write(b'HTTP/1.1 200 OK\r\nContent-Length: 21\r\n\r\n{"status":"%s"}' % (b"approved" if is_charge else b"refunded"))
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            s.connections -= 1
            writer.close()

    async def buy_on(s):
        owed, last, seats = 0, now(), itertools.count()
        while True:
            await asyncio.sleep(0.004)
            owed, last = min(owed + (now() - last) * s.rate, s.rate / 10), now()
            while owed >= 1:
                owed -= 1
                if len(s.tasks) < 1500:
                    task = s.loop.create_task(s.buy(next(seats)))
                    s.tasks.add(task)
                    task.add_done_callback(s.tasks.discard)

    async def buy(s, seat):
        port, body, asked, writer = random.choice(s.ports), b'{"buyer":"b%d","seats":[%d]}' % (seat, seat), now(), None
        try:
            reader, writer = s.idle[port].pop() if s.idle[port] else await asyncio.open_connection("127.0.0.1", port)
            writer.write(
                b"POST /shows/%s/holds HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\nIdempotency-Key: k%d\r\nContent-Length: %d\r\n\r\n%s"
                % (s.show.encode(), seat, len(body), body)
            )
            head, answer = await asyncio.wait_for(message(reader), 15)
        except (OSError, asyncio.IncompleteReadError, asyncio.TimeoutError):
            s.statuses[0] += 1
            return writer and writer.close()
        s.statuses[int(head[9:12])] += 1
        writer.close() if b"connection: close" in head.lower() else s.idle[port].append((reader, writer))
        if head[9:12] == b"201":
            hold = s.holds[json.loads(answer)["hold"]]
            hold.asked, hold.granted = asked, now()

    def open(s, rig, hold_seconds):
        """Makes the show, and returns its owner. Buyers use the other nodes."""
        staged(
            within(
                30, lambda: rig.ask("n1", "PUT", f"/shows/{s.show}", {"seats": 500000, "holdMillis": hold_seconds * 1000})[0] in (200, 201)
            ),
            "no show",
        )
        owner = rig.where("show", s.show)["owner"]
        s.ports = [rig.port(n) for n in rig.nodes if n != owner]
        return owner

    def climb(s, rate, seconds=10):
        for step in range(1, seconds + 1):
            s.rate = rate * step / seconds
            time.sleep(1)

    def made(s, since, until):
        return [it for it in list(s.holds.values()) if it.asked and since <= it.asked < until]

    def watch(s, seconds, label, step=5):
        for _ in range(seconds // step):
            began, first, s.statuses = now(), len(s.served), collections.Counter()
            time.sleep(step)
            calls = s.served[first:]
            lags = sorted(at - hold.asked for at, is_charge, hold in calls if is_charge and hold.asked) or [0]
            waits = sorted(it.granted - it.asked for it in list(s.holds.values()) if it.granted and it.granted >= began) or [0]
            say(
                (
                    f"{label}: answers {dict(s.statuses)}, p50 {median(waits):.2f} s; {sum(it[1] for it in calls)} charges, {lags[0]:.1f} to "
                    f"{lags[-1]:.1f} s after their holds;"
                ),
                f"{sum(not it[1] for it in calls)} refunds; {s.connections} connections",
            )

    def read_states(s, rig):
        after = 0
        while page := rig.get(f"/shows/{s.show}/holds?after={after}&limit=5000")["holds"]:
            for it in page:
                s.holds[it["hold"]].state = it["state"]
            after = page[-1]["heldAt"]


def median(values):
    return sorted(values)[len(values) // 2]


def expired(holds):
    return sum(it.state == "expired" for it in holds)
