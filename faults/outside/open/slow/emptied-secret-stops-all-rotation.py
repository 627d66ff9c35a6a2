"""An application accepts the tokens of two secrets, the present ones and the former ones, as docs/security.md advises: "accept both values for a while".
The operator ends a rotation by emptying the file of the former ones, and later replaces the other file, because a token was stolen.

docs/security.md, to change a secret: "Replace the file. Each node reloads the application within seconds". Only the second change is judged, as a node
may well distrust an empty file. With --control the former file is left with a made-up token in it."""

from staging.guarding import CLUB, Secret, knows
from staging.rig import Rig, lab, staged, verdict, within
from staging.talking import CONTROL

FORMER = 'app.setting("former").filter(it -> !it.isEmpty()).ifPresent(it -> members.put(it.split("=")[0], it.split("=")[1]));'
present, former = Secret("stolen=first"), Secret("old=first")
with Rig(
    lab(MORE=CLUB["MORE"], DEFINE=CLUB["DEFINE"] + FORMER), 27750, *present.flags, "--secret", f"former={former.file}", heap="256m"
) as rig:
    staged(rig.whole() and knows(rig, "old") == knows(rig, "stolen") == {200}, "the cluster does not serve")
    former.set("unused=nobody" if CONTROL else "")
    within(10, lambda: knows(rig, "old") == {401})
    present.set("fresh=first")
    within(40, lambda: knows(rig, "stolen") == {401})
    got = {token: knows(rig, token) for token in ("old", "stolen", "fresh")}
print(got)
verdict(
    []
    if (got["stolen"], got["fresh"]) == ({401}, {200})
    else [f"OLD: 40 s after its file was replaced, the stolen token gets {got['stolen']} and the fresh one {got['fresh']}"]
)
