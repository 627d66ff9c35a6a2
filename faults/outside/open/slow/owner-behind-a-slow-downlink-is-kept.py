"""What one node of three receives from its peers is limited to 4 Mbit/s, while their shards write eight values of 500 kB a second. The
other two are well, and must take over.

faults/promises.md: while a minority is hurt, every object answers within a minute. docs/protocol.md: a slow owner is replaced after a few seconds.
Heartbeats to the slow node wait behind long frames. It counts those frames as life when it asks whether it is in charge, but not when it asks whether
its wait is its own fault. So it goes on announcing its shards, and never says that it lags. With --control the link is cut altogether.
It needs root, for a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time

from staging.protocol import BINS, Uplinks, Writers, fill, one_bin_a_shard
from staging.rig import Rig, holdfast, lab, staged, verdict

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})

jar, links, WELL = lab(**BINS), Uplinks(), ["n1", "n2"]
with Rig(jar, 26100, "--shards", 12) as rig:
    bins = one_bin_a_shard(rig, 12)
    fill(rig, bins, 20, "bytes=2000")
    staged(rig.whole(), "not at full strength")

    def owned():
        return [id for id in bins if rig.ask("n1", "GET", f"/objects/bin/{id}", kind="admin")[1]["owner"] == "n3"]

    its = staged(owned(), "n3 owns nothing")
    others = Writers(rig, [id for id in bins if id not in its], "bytes=500000&over=1", 8, nodes=WELL, threads=8)
    writers = Writers(rig, its, "bytes=100", 8, nodes=WELL, threads=16, timeout=15)
    time.sleep(5)
    print("before:", dict(writers.last(4)))
    sockets = subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout
    peers = {rig.port(n) + 2 for n in WELL}
    dialled = {own for own, far in re.findall(rf":(\d+) +\S+:(\d+) +.*pid={rig.nodes['n3']['pid']},", sockets) if int(far) in peers}
    action = "drop" if "--control" in sys.argv else "meta priority set 1:9"
    links.run(
        f"tc class add dev lo parent 1: classid 1:9 htb rate {os.environ.get('MBIT', 4)}mbit && tc qdisc add dev lo parent 1:9 pfifo limit 100"
        f" && nft add rule ip t c tcp flags == syn ct mark set meta mark"
        f" && nft add rule ip t c tcp dport '{{{','.join([str(rig.port('n3') + 2), *dialled])}}}' {action}"
        f" && nft add rule ip t c tcp sport '{{{','.join(map(str, peers))}}}' ct mark {rig.nodes['n3']['pid']} {action}"
    )
    unserved_for = 0
    for second in range(10, 130, 10):
        time.sleep(10)
        got, kept = writers.last(10), owned()
        print(
            f"{second} s after n3 was slowed: writes to its shards {dict(got)}, to the others {dict(others.last(10))}; it owns {len(kept)}"
        )
        unserved_for = 0 if got[200] > sum(got.values()) / 2 else unserved_for + 10
        if unserved_for >= 80 or (not kept and not unserved_for):
            break
    print(rig.ask("n1", "GET", f"/bins/{its[0]}"))
    print(holdfast("status", *rig.admin("n1"))[1])
    staged(others.last(10)[200], "the other shards fail too")
    writers.stop()
    others.stop()
verdict(
    [f"SERVICE: most writes to the slow node's shards failed for {unserved_for} s, and it was kept as their owner"]
    if unserved_for >= 80
    else []
)
