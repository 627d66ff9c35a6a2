"""An operator who backs the cluster up and exports it, again and again, whatever the faults."""
import asyncio
import collections
import itertools
import json
import random
from datetime import datetime
from pathlib import Path
from subprocess import DEVNULL, PIPE
from time import time as now

from history import Cut, History, Line


class Operator:
    def __init__(self, history: History, dice: random.Random, script: str, admins: list[str], folder: Path) -> None:
        self.history, self.dice, self.script, self.admins, self.folder = history, dice, script, admins, folder
        self.is_closing = False

    async def run(self) -> None:
        for number in itertools.count():
            if self.is_closing:
                return
            await self.back_up(self.folder / f"backup{number}")
            began = now()
            if (logs := await self.export("show", self.any_admin())) is not None:
                self.history.cuts.append(Cut(began, now(), logs, None))
            await asyncio.sleep(self.dice.uniform(0, 10))

    def any_admin(self) -> str:
        return "--admin=" + self.dice.choice(self.admins)

    async def command(self, *words: str) -> bytes | None:
        """Returns what a command printed, unless it failed."""
        process = await asyncio.create_subprocess_exec(self.script, *words, stdout=PIPE, stderr=DEVNULL)
        printed, _ = await process.communicate()
        return None if process.returncode else printed

    async def back_up(self, folder: Path) -> None:
        """A backup may fail. One that is said to be complete, and cannot be read, counts as empty."""
        if await self.command("backup", str(folder), self.any_admin()) is None:
            return
        manifest = json.loads((folder / "backup.json").read_text())
        began, pinned = (datetime.fromisoformat(manifest[it]).timestamp() for it in ("began", "pinned"))
        logs, tickets = [await self.export(kind, f"--backup={folder}") or {} for kind in ("show", "account")]
        self.history.cuts.append(Cut(began, pinned, logs, tickets))

    async def export(self, kind: str, source: str) -> dict[str, list[Line]] | None:
        if (printed := await self.command("export", kind, source)) is None:
            return None
        return await asyncio.to_thread(logs_in, printed)


def logs_in(export: bytes) -> dict[str, list[Line]]:
    logs = collections.defaultdict(list)
    for row in map(json.loads, export.splitlines()):
        if row.get("map") == "lines":
            logs[row["id"]].append(Line(**row["value"]))
    return logs
