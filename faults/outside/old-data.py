#!/usr/bin/env python3
"""Has an earlier build run a small sale, and then opens its backup and its data folders with this checkout.

    unshare -n sh -c 'ip link set lo up; faults/outside/old-data.py ../earlier-checkout'

The earlier nodes are killed with charges and refunds unanswered. This build must give the same answers to all reads and
keys, repeat those calls under their keys, and go on with the sale. It exits with 0 only if so.
"""
import argparse
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from small_sale import SHOWS, Provider, ask, cluster, holds, is_settled, open_provider, sell, tickets, until

HOLDS = 1500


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
    open_provider()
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
