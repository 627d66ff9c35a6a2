"""For the checks of upgrades: a continuous backup that an earlier build began, its two kinds of reader, and its moments."""
import importlib
import json
import math
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from small_sale import grants, until

moments: Any = importlib.import_module("moments")
Rows = dict[str, Any]
TABLES = """
select json_build_object('id', id, 'map', map, 'key', key, 'value', value) from holdfast.show_maps
union all select json_build_object('id', id, 'cell', cell, 'value', value) from holdfast.show_cells
"""


def rows_after(lines: list[Any]) -> Rows:
    """What a consumer has once it has applied these lines. Larkfield deletes no show."""
    rows: Rows = {}
    for line in lines:
        if "restart" in line:
            rows.clear()
        elif line.get("deleted"):
            rows.pop(name_of(line), None)
        else:
            rows[name_of(line)] = line["value"]
    return rows


def name_of(line: Any) -> str:
    return json.dumps([line["id"], line.get("map") or line["cell"], str(line.get("key", ""))])


def holds_in(rows: Rows) -> dict[tuple[str, int], Any]:
    return {(json.loads(name)[0], it["heldAt"]): it for name, it in rows.items() if json.loads(name)[1] == "holds"}


class OldBackup:
    def __init__(self, folder: Path) -> None:
        self.folder, self.place, self.database = folder, folder / "place", moments.Database()
        self.readers: list[subprocess.Popen[bytes]] = []
        self.runs = 0
        self.place.mkdir()

    def read_with(self, checkout: Path) -> None:
        """Stops the readers, and starts that build's on the same cursor and tables."""
        self.stop_readers()
        self.runs += 1
        url = f"jdbc:postgresql://127.0.0.1:{moments.DATABASE_PORT}/postgres?user=postgres"
        for name, flag in ("lines", f"--cursor={self.folder}/cursor"), ("tables", f"--to={url}"):
            with open(self.folder / f"{name}.{self.runs}.out", "w") as out, open(self.folder / f"{name}.{self.runs}.err", "w") as err:
                command = [f"{checkout}/holdfast", "changes", "show", f"--backup={self.place}", "--follow", flag]
                self.readers.append(subprocess.Popen(command, stdout=out, stderr=err))
        until("both readers follow", lambda: self.are_reading() and all("Following from" in self.said(it) for it in ("lines", "tables")))

    def said(self, reader: str) -> str:
        return (self.folder / f"{reader}.{self.runs}.err").read_text()

    def are_reading(self) -> bool:
        assert all(it.poll() is None for it in self.readers), (self.said("lines"), self.said("tables"))
        return True

    def stop_readers(self) -> None:
        self.are_reading()
        while self.readers:
            (reader := self.readers.pop()).terminate()
            reader.wait()

    def lines(self) -> list[Any]:
        return [line for run in range(self.runs) for line in moments.whole_lines((self.folder / f"lines.{run + 1}.out").read_text())]

    def await_line(self, index: int) -> Any:
        until("the stream goes on", lambda: len(self.lines()) > index)
        return self.lines()[index]

    def restarts(self) -> list[str]:
        return [line["restart"] for line in self.lines() if "restart" in line]

    def export(self, checkout: Path, *flags: str) -> Rows | str:
        """Gives the shows' rows, or why there are none."""
        done = subprocess.run([checkout / "holdfast", "export", "show", *flags], capture_output=True, text=True)
        return done.stderr.strip() if done.returncode else rows_after(moments.whole_lines(done.stdout))

    def at(self, checkout: Path, moment: float) -> Rows | str:
        return self.export(checkout, f"--backup={self.place}", f"--at={moments.instant(moment)}")

    def await_moment(self, checkout: Path, moment: float) -> None:
        until("the backup has that moment", lambda: isinstance(self.at(checkout, moment), dict))

    def verify_readers(self, checkout: Path) -> None:
        """The cluster must be running, and at rest."""
        live = self.export(checkout)
        assert isinstance(live, dict), live
        until("the lines give the cluster's state", lambda: self.are_reading() and rows_after(self.lines()) == live)
        until("the tables have it", lambda: self.are_reading() and rows_after(self.database.ask(TABLES)) == live)
        assert self.export(checkout, f"--backup={self.place}") == live, "so does the newest moment"
        print(f"the lines, the tables and the newest moment have all {len(live)} rows. Restarts: {self.restarts()}", flush=True)

    def verify_moments(self, old: Path, new: Path, times: list[float], ledger: dict[tuple[str, str], Any], whole_from: float) -> None:
        """The earlier build may leave gaps until then."""
        final = {(show, it["heldAt"]): it for (show, _), it in ledger.items()}

        def flaw_of(moment: float, rows: Rows) -> str:
            had = {name: it for name, it in holds_in(rows).items() if name[0] != "probe"}
            lacking = [name for name, (_, answered) in grants.items() if answered < moment - moments.ROUNDING and name not in had]
            early = [name for name in had if grants.get(name, (math.inf,))[0] > moment + moments.ROUNDING]
            other = [name for name, it in had.items() if any(it.get(step) not in (None, final[name][step]) for step in moments.STEPS)]
            return f"lacks {lacking[:3]}, has {early[:3]} too early, and {other[:3]} otherwise" if lacking or early or other else ""

        def judge(moment: float) -> str:
            rows = self.at(new, moment)
            if isinstance(rows, dict):
                return (flaw := flaw_of(moment, rows)) and f"WRONG {moments.instant(moment)} {flaw}"
            earlier = self.at(old, moment)
            also = "refuses it too" if isinstance(earlier, str) else flaw_of(moment, earlier) or "gives it rightly"
            return f"{'WRONG' if moment > whole_from else 'gap'} {moments.instant(moment)} {rows} The earlier build {also}"

        began = time.monotonic()
        with ThreadPoolExecutor(3) as pool:
            remarks = [it for it in pool.map(judge, sorted(times)) if it]
        print(*remarks, f"{len(times) - len(remarks)} of {len(times)} moments are whole, read in {time.monotonic() - began:.0f} s", sep="\n", flush=True)
        assert not any(it.startswith("WRONG") for it in remarks)

    def close(self) -> None:
        for reader in self.readers:
            reader.kill()
            reader.wait()
        self.database.crash()
        shutil.rmtree(self.database.folder)
