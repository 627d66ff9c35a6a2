"""Cuts a killed process's power: undoes, wholly or in part, what power.c has noted as not synced."""
import os
import random
import shutil
import struct
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

HEAD = struct.Struct("qqqq")


def build(folder: Path) -> Path:
    library = folder / "power.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("power.c")], check=True)
    return library


def forget(notes: Path) -> None:
    shutil.rmtree(notes, ignore_errors=True)
    notes.mkdir()


def changes_in(undo: bytes) -> Iterator[tuple[int, int, int, bytes]]:
    """Yields each write's offset and length, which is negative for a truncation, and the file's size and bytes before it."""
    at = 0
    while at + HEAD.size <= len(undo):
        offset, count, size, old = HEAD.unpack_from(undo, at)
        at += HEAD.size + old
        if at <= len(undo):
            yield offset, count, size, undo[at - old : at]


def tear(dice: random.Random, path: Path, changes: list[tuple[int, int, int, bytes]]) -> None:
    share_kept, unit, synced = dice.choice([0, 0, 0.5, 0.9]), dice.choice([512, 4096]), changes[0][2]
    with path.open("r+b") as file:
        for offset, count, _, old in reversed(changes):
            for at in range(0, len(old), unit):
                if count < 0 or dice.random() >= share_kept:
                    os.pwrite(file.fileno(), old[at : at + unit], offset + at)
        if (size := path.stat().st_size) > synced:
            file.truncate(dice.randint(synced, size) if share_kept else synced)


def undo_names(dice: random.Random, notes: Path) -> None:
    """Each folder keeps some first part of what was done in it since its last sync."""
    pending: dict[str, list[list[str]]] = defaultdict(list)
    for line in (line for it in notes.glob("names-0") for line in it.read_text().splitlines()):
        step = line.split("\t")
        if step[0] == "sync":
            pending.pop(step[1].rstrip("/"), None)
        else:
            pending[os.path.dirname(step[1])].append(step)
    for folder, steps in sorted(pending.items(), reverse=True):
        for what, path, target, kept in reversed(steps[dice.choice([0, dice.randint(0, len(steps))]) :]):
            if what == "new" and os.path.isdir(path):
                shutil.rmtree(path)
            elif what == "new":
                Path(path).unlink(missing_ok=True)
            elif not os.path.exists(path) and os.path.isdir(folder) and (what == "unlink" or os.path.exists(target)):
                if what == "rename":
                    os.rename(target, path)
                if kept != "0":
                    os.link(notes / f"kept-{kept}", target or path)


def cut(dice: random.Random, data: Path, notes: Path) -> None:
    files = {it.lstat().st_ino: it for top in (data, notes) for it in top.rglob("*") if it.is_file()}
    for undo in notes.glob("undo-*"):
        if (path := files.get(int(undo.name.removeprefix("undo-")))) and (changes := list(changes_in(undo.read_bytes()))):
            tear(dice, path, changes)
    undo_names(dice, notes)
    forget(notes)
