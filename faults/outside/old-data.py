#!/usr/bin/env python3
"""Has an earlier build run a small sale, and then opens its backup and its data folders with this checkout.

    unshare -n sh -c 'ip link set lo up; faults/outside/old-data.py ../earlier-checkout'

The earlier nodes are killed with charges and refunds unanswered. This build must give the same answers to all reads and
keys, repeat those calls under their keys, and go on with the sale. With --continuous, that also goes for a restore of the earlier
build's continuous backup, and its cursor and PostgreSQL's tables must go on where its readers stopped. It exits with 0 only if so.
"""
import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from old_backup import OldBackup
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


def check(old: Path, new: Path, folder: Path, app: str, backup: OldBackup | None, is_backup_only: bool) -> None:
    place = [f"--backup={backup.place}"] if backup else []
    with cluster(old, folder / "data", *place) as nodes:
        for number in range(SHOWS):
            ask("PUT", f"/shows/s{number}", {"seats": 60_000, "holdMillis": 3_600_000})
        tries = 2 if keeps_refusals() else 1
        print("Tries for each seat:", tries, flush=True)
        if backup:
            backup.read_with(old)
        began, answers = time.time(), sell(range(HOLDS // 2), tries)
        if backup:
            backup.stop_readers()
        answers += sell(range(HOLDS // 2, HOLDS), tries)
        until("the sale settles", is_settled)
        ended, state = time.time(), everything()
        subprocess.run([old / "holdfast", "backup", folder / "backup"], check=True)
        if backup:
            backup.await_moment(old, ended)
        for pid in nodes:
            os.kill(pid, signal.SIGKILL)
    answered = set(Provider.answered)
    for name in ["backup", *["place"] * bool(backup)]:
        Provider.is_open, Provider.answered = False, set(answered)
        with cluster(new, folder / f"restored-{name}", app, f"--restore={folder}/{name}"):
            verify(name, tries, state, answers, answered)
    if is_backup_only:
        return
    Provider.is_open, Provider.answered = False, set(answered)
    with cluster(new, folder / "data", app, *place):
        if backup:
            had = len(backup.lines())
            backup.read_with(new)
            assert "restart" not in backup.await_line(had), "the stream goes on from its cursor"
        verify("data folders", tries, state, answers, answered)
        state = everything()
        subprocess.run([new / "holdfast", "finish-upgrade"], check=True)
        assert everything() == state, "the new format changes no read"
        sell(range(HOLDS + 100, HOLDS + 200))
        until("the sale settles", is_settled)
        if backup:
            backup.verify_readers(new)
            backup.verify_moments(old, new, [began + (ended - began) * it / 5 for it in range(6)], holds(), began - 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("earlier", type=Path, help="a built checkout")
    parser.add_argument("--backup-only", action="store_true", help="for a build whose folders cannot be upgraded")
    parser.add_argument(
        "--app", default="examples/larkfield/target/holdfast-larkfield.jar", help="the jar that this build runs"
    )
    parser.add_argument("--continuous", action="store_true", help="for a build that has a continuous backup")
    options = parser.parse_args()
    old, new, folder = options.earlier.resolve(), Path.cwd(), Path(tempfile.mkdtemp(prefix="old-data-"))
    print("After a failure, see", folder, flush=True)
    open_provider()
    with contextlib.closing(OldBackup(folder)) if options.continuous else contextlib.nullcontext() as backup:
        check(old, new, folder, f"--app={os.path.abspath(options.app)}", backup, options.backup_only)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
