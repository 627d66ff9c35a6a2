"""Gives the cases the cluster of faults/outside/rooms, with its clocks, disks and links."""
import json
import sys
from datetime import datetime
from pathlib import Path

from staging.rig import holdfast

sys.path.append(str(Path(__file__).resolve().parents[3] / "rooms"))

from premises import build, isolate, premises  # noqa: E402

__all__ = ["build", "counts_at", "isolate", "premises"]


def counts_at(place: Path, moment: datetime) -> dict[str, int] | str:
    """Returns the length of each room's diary at a moment of a continuous backup, or why that cannot be read."""
    code, said = holdfast("export", "room", "--backup", place, "--at", moment.isoformat())
    rows = [json.loads(it) for it in said.splitlines() if it.startswith("{")]
    return said if code else {it["id"]: it["value"] for it in rows if it.get("cell") == "n"}
