"""For cases about the continuous backup and its stream: tills that count, and ways to read them back."""
import json
import random
import re
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from staging.rig import Rig, holdfast, staged, within
from staging.versions import jar


def tills() -> str:
    """Returns a jar. A till answers each request with how many it has had, and keeps that number in a map too."""
    return jar("""static final class Till { final Cell<Long> n; final OrderedMap<Long, Long> rung;
        Till(Context self) { n = self.cell("n", Long.class); rung = self.map("rung", Long.class, Long.class); }
        Reply ring(Request r) { long now = n.get().orElse(0L) + 1; n.set(now); rung.put(now, now); return Reply.ok(now); } }
      public void define(Definition app) { app.type("till", Till::new).post("/tills/{id}", Till::ring); }""")


def ring(rig: Rig, till: str) -> int:
    """Returns the till's count once a request has been confirmed."""
    key = {"Idempotency-Key": random.randbytes(8).hex()}
    got = within(60, lambda: (it := rig.ask(random.choice(rig.up()), "POST", f"/tills/{till}", None, key))[0] == 200 and it, 0.05)
    return int(staged(got, f"{till} confirms no write")[1])


def ring_for(rig: Rig, seconds: float, counts: dict[str, int]) -> None:
    """Rings forty tills in turn, and notes each one's count."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for till in (f"t{it}" for it in range(40)):
            counts[till] = ring(rig, till)
            time.sleep(0.01)


def counts_at(place: Path | str, seconds: float) -> dict[str, int] | str:
    """Returns each till's count at a moment of a continuous backup, or why that cannot be read."""
    code, said = holdfast("export", "till", "--backup", place, "--at", datetime.fromtimestamp(seconds, UTC).isoformat())
    rows = [json.loads(it) for it in said.splitlines() if it.startswith("{")]
    return said if code else {it["id"]: it["value"] for it in rows if it.get("cell") == "n"}


def is_current(place: Path | str) -> bool:
    """Waits until the backup holds the present moment."""
    return bool(within(90, lambda: not isinstance(counts_at(place, time.time() - 2), str), 1))


def lag(rig: Rig) -> tuple[int, float | None, str]:
    """Returns the exit code of `holdfast status`, the lag that it names, and its text."""
    code, said = holdfast("status", *rig.admin())
    found = re.search(r"backup is ([0-9.]+) s behind", said)
    return code, float(found[1]) if found else None, said


def changes(place: Path | str, cursor: Path) -> subprocess.CompletedProcess[str]:
    """Runs the stream from its cursor to the newest moment."""
    words = ["./holdfast", "changes", "till", "--backup", str(place), "--cursor", str(cursor)]
    return subprocess.run(words, capture_output=True, text=True, timeout=200)
