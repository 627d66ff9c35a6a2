"""Gives the cases the cluster of faults/outside/rooms, with its clocks, disks and links."""
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "rooms"))

from premises import build, clocks, isolate, premises  # noqa: E402

__all__ = ["build", "clocks", "isolate", "premises"]
