"""Sets the nodes' wall clocks through libfaketime, and remembers by how much each was wrong."""
import glob
from collections.abc import Iterable
from pathlib import Path
from time import time as now
from typing import NamedTuple


class Step(NamedTuple):
    """Between two moments, a node's clock became wrong by so many seconds."""

    node: str
    began: float
    done: float
    error: float


def write_error(file: Path, seconds: float) -> None:
    draft = file.with_suffix(".new")
    draft.write_text(f"{seconds:+.3f}\n")
    draft.replace(file)


def environment(file: Path) -> dict[str, str]:
    """For a process whose wall clock, and no other, is wrong by the seconds in a file."""
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise FileNotFoundError("wrong clocks need libfaketime")
    if not file.exists():
        write_error(file, 0)
    return {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(file),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "FAKETIME_DISABLE_SHM": "1",
        "NO_FAKE_STAT": "1",
    }


def tidy_after(pid: int) -> None:
    """Removes what libfaketime leaves of a process that was killed."""
    for name in "faketime_shm", "sem.faketime_sem":
        Path(f"/dev/shm/{name}_{pid}").unlink(missing_ok=True)


class Clocks:
    def __init__(self) -> None:
        self.steps: list[Step] = []

    def move(self, node: str, file: Path, error: float) -> None:
        began = now()
        write_error(file, error)
        self.steps.append(Step(node, began, now(), round(error, 3)))

    def errors(self, nodes: Iterable[str], began: float, ended: float) -> tuple[float, float]:
        """The least and the most by which any of these clocks may have been ahead then."""
        seen: list[float] = []
        for node in nodes:
            own = self.steps_of(node)
            seen.append([it.error for it in own if it.done <= began][-1])
            seen += [it.error for it in own if began < it.done and it.began <= ended]
        return min(seen), max(seen)

    def jumps(self, node: str, seconds_min: float) -> list[tuple[float, float]]:
        own = self.steps_of(node)
        return [(it.began, it.done) for last, it in zip(own, own[1:]) if abs(it.error - last.error) >= seconds_min]

    def steps_of(self, node: str) -> list[Step]:
        return [Step(node, 0, 0, 0)] + [it for it in self.steps if it.node == node]
