#!/usr/bin/env python3
"""While a shard lacks its majority, a running node must delay or refuse the requests in hand, and not hang up on them.

Thousands of connections each pipeline 400 reads, at a node with the smallest default heap, while the other nodes stand still for four seconds.
Only a connection that ends before its first answer counts, since its client cannot have been slow to read. With --control each sends one read.
See journal/bugs/pipelined-reads-were-cut-off.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""

import asyncio
import collections
import resource
import signal
import sys
import traceback

from staging.lib import Cluster, signal_to

CONNECTIONS, READS = 15_000, 1 if "--control" in sys.argv else 400
READ = b"GET /shows/gala/seats/7 HTTP/1.1\r\nHost: larkfield.example\r\nAccept: application/json\r\n\r\n"
CUT_OFF = "closed with no answer"


async def first_answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> str:
    writer.write(READ * READS)
    try:
        return (await asyncio.wait_for(reader.readexactly(12), 60)).decode()
    except TimeoutError:
        return "timed out"
    except (EOFError, ConnectionError):
        return CUT_OFF


def tell_others(cluster: Cluster, number: int) -> None:
    for node in "n2", "n3":
        signal_to(cluster.nodes[node]["pid"], number)


async def crowd(cluster: Cluster) -> collections.Counter[str]:
    opened = [await asyncio.open_connection("127.0.0.1", cluster.port("n1")) for _ in range(CONNECTIONS)]
    tell_others(cluster, signal.SIGSTOP)
    try:
        answers = asyncio.gather(*(first_answer(*it) for it in opened))
        await asyncio.sleep(4)
    finally:
        tell_others(cluster, signal.SIGCONT)
    return collections.Counter(await answers)


def main() -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(
        "cluster", "--nodes", "3", "--heap", "2g", "--payments", "off", "--node-option=--rehearsal=0s"
    ) as cluster:
        if cluster.ask("n1", "PUT", "/shows/gala", {"seats": 1000})[0] != 201:
            return 2
        ends = asyncio.run(crowd(cluster))
        print(dict(ends))
        return 2 if len(cluster.up()) < 3 or ends["timed out"] else int(ends[CUT_OFF] > 0)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
