"""The outside service, which treats each order's charge in one of several ways, and the token that it wants."""
import asyncio
import itertools
import math
import random
import socket
import struct
from pathlib import Path
from time import time as now

from aiohttp import web

import senders
from history import Attempt, History, Order

TOKEN_PREFIX = "bank-secret-"
TREATMENTS = {
    "approve": 50,
    "approve once": 15,
    "decline": 8,
    "fail": 5,
    "limit": 5,
    "refuse": 5,
    "ignore": 3,
    "drop": 3,
    "cut": 3,
    "redirect": 1,
}


def seconds_unread(request: web.BaseRequest) -> float:
    """How long ago the kernel received the request. A busy recorder would otherwise blame the node for its own delay."""
    if request.transport is None:
        return 0
    info = request.transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    millis: int = struct.unpack_from("=I", info, 52)[0]  # tcpi_last_data_recv
    return millis / 1000


class Bank:
    def __init__(self, history: History, dice: random.Random) -> None:
        self.history, self.dice, self.receipts = history, dice, itertools.count()
        self.nodes: dict[object, str | None] = {}

    async def serve(self, port: int) -> None:
        await asyncio.get_running_loop().create_server(web.Server(self.handle), sock=senders.listen(port), backlog=4096)

    async def rotate_token(self, file: Path) -> None:
        """Replaces the token every few seconds, and now and then leaves none for a while."""
        for number in itertools.count():
            token, draft = f"{TOKEN_PREFIX}{number}", file.with_suffix(".new")
            self.history.tokens_withdrawn["Bearer " + token] = math.inf
            draft.write_text(token + "\n")
            draft.replace(file)
            self.history.tokens_withdrawn[f"Bearer {TOKEN_PREFIX}{number - 1}"] = now()
            await asyncio.sleep(7)
            if number % 6 == 5:
                file.unlink()
                await asyncio.sleep(2)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        order, header = self.history.orders[request.query["order"]], request.headers.get
        content = (request.method, request.path, header("Line", ""), await request.text())
        attempt = Attempt(
            now(), header("Idempotency-Key", ""), header("Authorization", ""), content, f"r{next(self.receipts)}"
        )
        attempt.trace = header("traceparent", "")
        attempt.received = now() - seconds_unread(request)
        if (link := request.transport) and link not in self.nodes:
            self.nodes[link] = senders.node_of(link.get_extra_info("socket"))
        attempt.node = self.nodes.get(link)
        order.attempts.append(attempt)
        await asyncio.sleep(self.dice.choice([0, 0.02, 0.1, 0.3, 0.6]))
        response = web.json_response({"id": attempt.receipt}, status=self.status_for(order))
        is_first = attempt is order.attempts[0]
        if order.treatment == "ignore" and now() < order.attempts[0].arrived + 6:
            await asyncio.sleep(8)
        if order.treatment in ("drop", "cut") and is_first and request.transport:
            if order.treatment == "cut":
                request.transport.write(b'HTTP/1.1 200 OK\r\nContent-Length: 30\r\n\r\n{"id":')
            request.transport.close()
        else:
            await self.answer(request, response, attempt)
        return response

    def status_for(self, order: Order) -> int:
        """Every charge gets its verdict in the end. `approve once` fails its repeats for a while, so a missed approval is dear."""
        is_young = now() < order.attempts[0].arrived + 6
        if order.treatment == "approve once" and len(order.attempts) > 1 and is_young:
            return 503
        if order.treatment == "refuse" and is_young:
            return 403
        if len(order.attempts) <= 2 and (status := {"fail": 500, "limit": 429, "redirect": 307}.get(order.treatment)):
            return status
        return 402 if order.treatment in ("decline", "fail", "drop", "refuse") else 200

    async def answer(self, request: web.BaseRequest, response: web.Response, attempt: Attempt) -> None:
        if response.status == 429:
            attempt.retry_after = self.dice.choice([1, 2, 7])
            response.headers["Retry-After"] = str(attempt.retry_after)
        if response.status == 307:
            response.headers["Location"] = "/elsewhere?" + request.query_string
        attempt.answering = now()
        try:
            await response.prepare(request)
            await response.write_eof()
        except ConnectionError:
            return
        attempt.status, attempt.answered = response.status, now()
