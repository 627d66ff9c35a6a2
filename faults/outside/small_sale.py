"""A small sale of Larkfield's with its provider, for the checks of upgrades. It needs a network of its own."""
import contextlib
import http.client
import json
import random
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

SHOWS, ACCOUNTS, PROVIDER_PORT = 7, 11, 6999

# The nodes that are asked. Only if there are several may one of them be down.
doors = ["http://127.0.0.1:7000"]

# By show and version: when each hold was first asked for, and when it was granted.
grants: dict[tuple[str, int], tuple[float, float]] = {}


class Provider(BaseHTTPRequestHandler):
    """Treats a hold by its buyer's name. Until it is open, it refuses refunds and the charges of those who wait."""

    is_open = False
    keys: dict[tuple[str, str, str], set[str]] = {}
    answered: set[tuple[str, str, str]] = set()

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        call, buyer = (self.path, body["show"], body["hold"]), body.get("buyer")
        self.keys.setdefault(call, set()).add(self.headers["Idempotency-Key"])
        if self.is_open or buyer not in (None, "waits"):
            self.answered.add(call)
        answer = json.dumps({"status": {None: "refunded", "poor": "declined"}.get(buyer, "approved")}).encode()
        self.send_response(200 if call in self.answered else 503)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):  # Its node has been stopped.
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        pass


def open_provider() -> None:
    ThreadingHTTPServer.request_queue_size = 1024
    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", PROVIDER_PORT), Provider).serve_forever, daemon=True).start()


def ask(method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    for _ in range(60):
        request = urllib.request.Request(random.choice(doors) + path, json.dumps(body).encode() if body else None, headers, method=method)
        try:
            with urllib.request.urlopen(request, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503):
                return refusal.code, json.load(refusal)
        except (OSError, http.client.HTTPException):
            if len(doors) == 1:
                raise
        time.sleep(1)
    raise TimeoutError(path)


def until(what: str, is_so: Callable[[], bool]) -> None:
    deadline = time.time() + 180
    while not is_so():
        assert time.time() < deadline, what
        time.sleep(0.5)


@contextlib.contextmanager
def cluster(checkout: Path, folder: Path, *flags: str) -> Iterator[list[int]]:
    """Gives the nodes' process ids."""
    (file := folder / "cluster.json").unlink(missing_ok=True)
    options = [
        f"--dir={folder}",
        f"--payments=http://127.0.0.1:{PROVIDER_PORT}",
        "--heap=768m",
        "--node-option=--rehearsal=0s",
        *flags,
    ]
    with subprocess.Popen([checkout / "holdfast", "cluster", *options], stdout=subprocess.DEVNULL) as launcher:
        try:
            until("the cluster starts", lambda: file.exists() or launcher.poll() is not None)
            yield [node["pid"] for node in json.loads(file.read_text())["nodes"]]
        finally:
            launcher.terminate()


def buy(number: int, tries: int) -> list[tuple[int, Any]]:
    """Takes a seat, may try for it again, and may give it back, each under a key."""
    path, buyer = f"/shows/s{number % SHOWS}/holds", ["waits", "poor", "fickle", *["pays"] * 7][number % 10]
    body = {"buyer": buyer, "seats": [number], "account": f"a{number % ACCOUNTS}"}
    answers = []
    for each in range(tries):
        asked = time.time()
        answers.append(ask("POST", path, body, f"try-{each}-{number}"))
        if answers[-1][0] == 201:
            grants.setdefault((f"s{number % SHOWS}", answers[-1][1]["version"]), (asked, time.time()))
    assert answers[0][0] == 201, answers
    if buyer == "fickle":
        answers.append(ask("DELETE", f"{path}/{answers[0][1]['hold']}", key=f"release-{number}"))
    return answers


def sell(numbers: range, tries: int = 2) -> list[list[tuple[int, Any]]]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(lambda number: buy(number, tries), numbers))


def holds() -> dict[tuple[str, str], Any]:
    found = {}
    for show in (f"s{number}" for number in range(SHOWS)):
        after = 0
        while page := ask("GET", f"/shows/{show}/holds?after={after}")[1]["holds"]:
            found.update({(show, hold["hold"]): hold for hold in page})
            after = page[-1]["heldAt"]
    return found


def tickets() -> list[tuple[str, str]]:
    return [
        (it["show"], it["hold"])
        for number in range(ACCOUNTS)
        for it in ask("GET", f"/accounts/a{number}")[1]["tickets"]
    ]


def is_settled() -> bool:
    ledger = holds()
    if any(it["state"] == "held" and (Provider.is_open or it["buyer"] != "waits") for it in ledger.values()):
        return False
    return sorted(tickets()) == sorted(name for name, it in ledger.items() if it["paidAt"])
