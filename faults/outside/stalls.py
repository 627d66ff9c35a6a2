"""Reads the stalls for which a node put its calls in doubt. A probe is answered by another thread, and can miss them."""

import re
from datetime import datetime
from pathlib import Path

LINE = re.compile(r"the node stood still, .*, for (\d+) ms until (\S+)")


def logged(log: Path, least_seconds: float) -> list[tuple[float, float]]:
    """Returns when each began and ended. One that is shorter than the contract asks is no cause, whatever the node says."""
    found = [(int(millis) / 1000, datetime.fromisoformat(end).timestamp()) for millis, end in LINE.findall(log.read_text(errors="replace"))]
    return [(end - seconds, end) for seconds, end in found if seconds >= least_seconds]


def unrefuted(stalls: list[tuple[float, float]], writes: list[tuple[float, float]]) -> list[tuple[float, float]]:
    """A write needs its owner's loop, so one that was sent and answered within a stall shows that there was none."""
    return [(began, ended) for began, ended in stalls if not any(began < sent and answered < ended for sent, answered in writes)]
