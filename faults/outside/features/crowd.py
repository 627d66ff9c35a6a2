"""Buyers who wait for their orders, repeat and cancel them, readers, watchers, strangers, and guests with sockets."""
import asyncio
import contextlib
import itertools
import json
import random
from collections.abc import Coroutine
from time import time as now
from typing import Any
from urllib.parse import quote

import aiohttp

from bank import TREATMENTS
from history import Deletion, Exchange, Guest, History, Line, Listing, Order, Terms, Watch, trace_of
from pace import Pace

FAILURES = (aiohttp.ClientError, OSError, asyncio.TimeoutError)
RETRYABLE = (0, 429, 503)
PASS_PREFIX = "pass-secret-"


def headers_of(caller: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {PASS_PREFIX}{caller}", "traceparent": f"00-{trace_of(caller)}-{1:016}-01"}


class Crowd:
    def __init__(self, history: History, dice: random.Random, nodes: dict[str, str], shows: dict[str, int]) -> None:
        """Takes each node's address, and each show's share of the load."""
        self.history, self.dice, self.nodes, self.shows = history, dice, nodes, shows
        self.http = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0), timeout=aiohttp.ClientTimeout(total=20)
        )
        self.numbers = itertools.count()
        self.is_closing, self.is_over = False, False

    async def run(self, rate: int) -> None:
        """Acts about so many times a second, whatever the answers, until `is_closing`. Returns once every buyer has an answer."""
        pace = Pace(self.dice)
        async with asyncio.TaskGroup() as group:
            while not self.is_closing:
                for _ in range(pace.actions(rate / 20)):
                    group.create_task(self.any_action())
                await asyncio.sleep(0.05)

    def any_action(self) -> Coroutine[Any, Any, None]:
        show, roll = self.draw(self.shows), self.dice.random()
        if roll < 0.005:
            return self.delete_a_show()
        if roll < 0.02:
            return self.visit(self.new_guest(show, self.dice.choice(["leave", "kick", "throw"])))
        if roll > 0.998:
            return self.list_shows()
        if roll > 0.99:
            return self.order_as_a_stranger(show)
        return self.read(show) if roll < 0.3 else self.buy(show)

    def draw(self, weights: dict[str, int]) -> str:
        return self.dice.choices(list(weights), list(weights.values()))[0]

    async def ask(
        self, method: str, path: str, key: str = "", terms: Terms | None = None, headers: dict[str, str] | None = None
    ) -> Exchange:
        """Unless there are headers, the caller has the name of the order that the path is about."""
        it = Exchange(self.dice.choice(list(self.nodes)), method, now())
        headers = headers or headers_of(path.partition("/orders/")[2] or "reader")
        headers, body = headers | ({"Idempotency-Key": key} if key else {}), terms._asdict() if terms else None
        with contextlib.suppress(*FAILURES):
            async with self.http.request(method, self.nodes[it.node] + path, headers=headers, json=body) as answer:
                it.body, it.status = await answer.read(), answer.status
                it.headers = {name: answer.headers[name] for name in ("Order", "Retry-After") if name in answer.headers}
        it.ended = now()
        return it

    async def insist(
        self, into: list[Exchange], method: str, path: str, key: str = "", terms: Terms | None = None, delay: float = 0
    ) -> None:
        await asyncio.sleep(delay)
        end = now() + 180
        while now() < end:
            into.append(exchange := await self.ask(method, path, key, terms))
            if exchange.status not in RETRYABLE:
                return
            await asyncio.sleep(self.dice.uniform(0.5, 3))
        self.history.troubles.append(f"{method} {path} had no answer for three minutes")

    async def read(self, show: str) -> None:
        self.history.reads.append((show, await self.ask("GET", f"/shows/{show}/log")))

    async def whole_log(self, path: str) -> list[Line]:
        lines: list[Line] = []
        while True:
            tries: list[Exchange] = []
            await self.insist(tries, "GET", f"{path}/log?after={lines[-1].number if lines else 0}")
            if not (page := json.loads(tries[-1].body)["lines"]):
                return lines
            lines += [Line(**it) for it in page]

    def new_order(self, show: str, terms: Terms, treatment: str, keyed: bool) -> tuple[Order, str]:
        order = Order(show, f"o{next(self.numbers)}", terms, treatment, keyed)
        self.history.orders[order.name] = order
        return order, f"/shows/{show}/orders/{order.name}"

    async def buy(self, show: str) -> None:
        pick, roll = self.dice.choice, self.dice.random
        terms = Terms(
            replyMillis=pick([100, 600, 3000, 12000]),
            callMillis=pick([0, 0, 5, 300, 1500, 5000]),
            timerMillis=pick([1, 300, 1200, 2000, 3000]),
            guards=pick(["own", "own", "none", "all"]),
            timerCancelsCall=roll() < 0.5,
            endCancelsTimer=roll() < 0.5,
            fails=roll() < 0.005,
        )
        order, path = self.new_order(show, terms, self.draw(TREATMENTS), roll() < 0.9)
        if not order.keyed:
            return order.waits.append(await self.ask("POST", path, terms=terms))
        steps, delays = [self.insist(order.waits, "POST", path, order.name, terms)], [0, 0.005, 0.05, 0.4, 2, 15]
        if roll() < 0.3:
            steps.append(self.insist(order.waits, "POST", path, order.name, terms, pick(delays)))
        if roll() < 0.15:
            steps.append(self.insist(order.waits, "GET", path, delay=pick(delays)))
        if roll() < 0.15:
            steps.append(self.insist(order.cancels, "DELETE", path, "cancel-" + order.name, delay=pick(delays[:-1])))
        if roll() < 0.1:
            steps.append(self.repeat_as_another_caller(order, path, pick(delays[2:])))
        await asyncio.gather(*steps)

    async def repeat_as_another_caller(self, order: Order, path: str, delay: float) -> None:
        """Does so only once the order is known to be saved, so that its key is the buyer's."""
        await asyncio.sleep(delay)
        if order.attempts:
            order.by_other_callers.append(await self.ask("POST", path, order.name, order.terms, headers_of("other")))

    async def order_as_a_stranger(self, show: str) -> None:
        name, terms = f"s{next(self.numbers)}", Terms(100, 0, 1, "none", False, False, False)
        headers = self.dice.choice([{"Authorization": "Bearer unknown"}, {"Accept": "*/*"}])
        self.history.strangers[name] = await self.ask("POST", f"/shows/{show}/orders/{name}", name, terms, headers)

    async def list_shows(self) -> None:
        began, ids, after = now(), [], ""
        while (answer := await self.ask("GET", "/shows?limit=7" + after)).status == 200:
            ids += (page := json.loads(answer.body))["ids"]
            if not page["next"]:
                return self.history.listings.append(Listing(began, now(), ids))
            after = "&after=" + quote(page["next"])

    async def watch(self, show: str, lifetime: float) -> None:
        """Connects anew after each lifetime or failure, until it is cancelled."""
        while True:
            self.history.watches.append(watch := Watch(show, self.dice.choice(list(self.nodes)), now()))
            with contextlib.suppress(*FAILURES):
                # In a task of its own: an older aiohttp's time-out, while it closes, would cancel this one.
                await asyncio.wait_for(asyncio.create_task(self.follow(watch)), lifetime)
            watch.left = False
            await asyncio.sleep(0.5)

    async def follow(self, watch: Watch) -> None:
        url = f"{self.nodes[watch.node]}/shows/{watch.show}/news"
        async with self.http.ws_connect(url, headers=headers_of("fan")) as socket:
            watch.left = True
            async for message in socket:
                if message.type == aiohttp.WSMsgType.TEXT:
                    watch.messages.append((now(), message.data))

    async def delete_a_show(self) -> None:
        show = f"gone{next(self.numbers)}"
        order, path = self.new_order(show, Terms(3000, 0, 5000, "none", False, False, False), "refuse", True)
        guest = self.new_guest(show, "deleted")
        async with asyncio.TaskGroup() as group:
            visit = group.create_task(self.visit(guest))
            group.create_task(self.insist(order.waits, "POST", path, order.name, order.terms))
            await asyncio.sleep(1)
            if order.attempts and guest.opened:
                self.history.deletions.append(deletion := Deletion(order, guest, []))
                await self.insist(deletion.request, "DELETE", f"/shows/{show}", "delete")
                await asyncio.wait([visit], timeout=60)
            visit.cancel()

    def new_guest(self, show: str, ending: str) -> Guest:
        guest = Guest(show, f"g{next(self.numbers)}", self.dice.choice(list(self.nodes)), ending, now())
        self.history.guests.append(guest)
        return guest

    async def stay(self, show: str) -> None:
        """Keeps a socket open until `is_over`, and opens another whenever it is closed."""
        while not self.is_closing:
            await self.visit(self.new_guest(show, "stay"))
            await asyncio.sleep(0.5)

    async def visit(self, guest: Guest) -> None:
        with contextlib.suppress(*FAILURES):
            url = f"{self.nodes[guest.node]}/shows/{guest.show}/live/{guest.name}"
            async with self.http.ws_connect(url, headers=headers_of(guest.name)) as socket:
                guest.opened = True
                talking = asyncio.create_task(self.talk(guest, socket))
                async for message in socket:
                    if message.type == aiohttp.WSMsgType.TEXT:
                        guest.heard.append((now(), Line(**message.json())))
                guest.code = socket.close_code or 0
                talking.cancel()
        guest.ended = now()

    async def talk(self, guest: Guest, socket: aiohttp.ClientWebSocketResponse) -> None:
        async def say(text: str) -> None:
            guest.said.append(text)
            await socket.send_str(text)

        if guest.ending == "deleted":
            return
        count = self.dice.randrange(12)
        with contextlib.suppress(*FAILURES):
            while not self.is_closing and (guest.ending == "stay" or len(guest.said) < count):
                await say(str(len(guest.said)))
                await asyncio.sleep(self.dice.choice([0, 0, 0.1, 1]))
            if guest.ending in ("kick", "throw"):
                await say(guest.ending)
                return await say("too late")
            while guest.ending == "stay" and not self.is_over:
                await asyncio.sleep(0.2)
            guest.left = True
            await socket.close()
