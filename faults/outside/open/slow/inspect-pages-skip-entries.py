"""Users choose a map's keys. An operator pages through it with `inspect --state`, pasting each "and more:" line into a shell, and must meet each entry once.

One key has a tab in it, one begins with two hyphens, and one is an @ and the name of a file. With --control the keys are plain words."""

import re
import shlex
import urllib.parse

from staging.guarding import CLUB, Secret
from staging.rig import Rig, holdfast, lab, staged, verdict
from staging.talking import CONTROL

secret = Secret("one=first two=second")
maps = (
    {"plain": ["a", "b c", "it's", "z"]}
    if CONTROL
    else {"tab": ["a\tz", "a b", "a c", "b"], "hyphens": ["--json", "a"], "file": [f"@{secret.file}", "a"]}
)
bad = []
with Rig(lab(**CLUB), 27790, *secret.flags, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    for club, keys in maps.items():
        for key in keys:
            staged(rig.ask("n1", "POST", f"/clubs/{club}/notes", "key=" + urllib.parse.quote(key))[0] == 204, "a key was refused")
        more, entries, said = "--name notes", 0, ""
        for _ in keys:
            code, said = holdfast("inspect", f"club/{club}", "--state", "--limit", 1, *shlex.split(more), *rig.admin())
            entries += said.count('"kept"')
            if not (hint := re.search("and more: (.*)", said)):
                break
            more = hint[1]
        if entries != len(keys):
            bad.append(f"{club.upper()}: the pages showed {entries} of {len(keys)} entries. The last exited with {code}, and said {said!r}")
verdict(bad)
