#!/usr/bin/env python3
"""Has an earlier build run a small sale, and then opens its backup and its data folders with this checkout.

    unshare -n sh -c 'ip link set lo up; faults/outside/old-data.py ../earlier-checkout'

The earlier nodes are killed with charges and refunds unanswered. This build must give the same answers to all reads and
keys, repeat those calls under their keys, and go on with the sale. It exits with 0 only if so.
"""
import argparse
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

SHOWS, ACCOUNTS, HOLDS, PROVIDER_PORT = 7, 11, 1500, 6999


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

    def log_message(self, format: str, *args: object) -> None:
        pass


def ask(method: str, path: str, body: object = None, key: str = "") -> tuple[int, Any]:
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    request = urllib.request.Request(
        "http://127.0.0.1:7000" + path, json.dumps(body).encode() if body else None, headers, method=method
    )
    for _ in range(60):
        try:
            with urllib.request.urlopen(request, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            if refusal.code not in (429, 503):
                return refusal.code, json.load(refusal)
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


def keeps_refusals() -> bool:
    """The earliest builds kept only what had changed a show, so their data has no refusal to repeat."""
    path, first, second = "/shows/probe/holds", {"buyer": "pays", "seats": [0]}, {"buyer": "pays", "seats": [1]}
    ask("PUT", "/shows/probe", {"seats": 2})
    ask("POST", path, first)
    refusal = ask("POST", path, first, "refused")
    ask("POST", path, second)
    repeat = ask("POST", path, first, "refused")
    assert refusal[0] == repeat[0] == 409, (refusal, repeat)
    return repeat == refusal


def buy(number: int, tries: int) -> list[tuple[int, Any]]:
    """Takes a seat, may try for it again, and may give it back, each under a key."""
    path, buyer = f"/shows/s{number % SHOWS}/holds", ["waits", "poor", "fickle", *["pays"] * 7][number % 10]
    body = {"buyer": buyer, "seats": [number], "account": f"a{number % ACCOUNTS}"}
    answers = [ask("POST", path, body, f"try-{each}-{number}") for each in range(tries)]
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


def everything() -> list[object]:
    seats = [ask("GET", f"/shows/s{number % SHOWS}/seats/{number}") for number in range(0, HOLDS, 3)]
    return [holds(), tickets(), seats, [ask("GET", f"/shows/s{number}") for number in range(SHOWS)]]


def verify(what: str, tries: int, state: list[object], answers: list[Any], answered: set[tuple[str, str, str]]) -> None:
    assert everything() == state, "all reads give what they gave"
    changed = [(first, again) for first, again in zip(answers, sell(range(HOLDS), tries)) if first != again]
    assert not changed, f"each key gives its first answer, but {len(changed)} buyers got others: {changed[:3]}"
    assert everything() == state, "repeats change nothing"
    earlier, Provider.is_open = holds(), True
    unanswered = {call for call in Provider.keys if call[1:] in earlier} - answered
    granted = sum(status == 201 for each in sell(range(HOLDS, HOLDS + 100)) for status, _ in each)
    until(
        "open calls are repeated, and each paid hold has one ticket",
        lambda: unanswered <= Provider.answered and is_settled(),
    )
    later = holds()
    assert len(later) == len(earlier) + granted, "new holds have new ids"
    assert all(
        later[name]["state"] == it["state"].replace("held", "paid") for name, it in earlier.items()
    ), "waiting holds are paid"
    assert all(len(Provider.keys[call]) == 1 for call in unanswered), "calls keep their keys"
    print(
        f"{what}: {len(earlier)} holds, their keys and tickets, and {len(unanswered)} open calls are whole", flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier", type=Path, help="a built checkout")
    parser.add_argument("--backup-only", action="store_true", help="for a build whose folders cannot be upgraded")
    parser.add_argument(
        "--app", default="examples/larkfield/target/holdfast-larkfield.jar", help="the jar that this build runs"
    )
    options = parser.parse_args()
    old, new, folder = options.earlier.resolve(), Path.cwd(), Path(tempfile.mkdtemp(prefix="old-data-"))
    app = f"--app={os.path.abspath(options.app)}"
    print("After a failure, see", folder, flush=True)
    ThreadingHTTPServer.request_queue_size = 1024
    threading.Thread(
        target=ThreadingHTTPServer(("127.0.0.1", PROVIDER_PORT), Provider).serve_forever, daemon=True
    ).start()
    with cluster(old, folder / "data") as nodes:
        for number in range(SHOWS):
            ask("PUT", f"/shows/s{number}", {"seats": 60_000, "holdMillis": 3_600_000})
        tries = 2 if keeps_refusals() else 1
        print("Tries for each seat:", tries, flush=True)
        answers = sell(range(HOLDS), tries)
        until("the sale settles", is_settled)
        state = everything()
        subprocess.run([old / "holdfast", "backup", folder / "backup"], check=True)
        for pid in nodes:
            os.kill(pid, signal.SIGKILL)
    answered = set(Provider.answered)
    with cluster(new, folder / "restored", app, f"--restore={folder}/backup"):
        verify("backup", tries, state, answers, answered)
    if not options.backup_only:
        Provider.is_open, Provider.answered = False, set(answered)
        with cluster(new, folder / "data", app):
            verify("data folders", tries, state, answers, answered)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
