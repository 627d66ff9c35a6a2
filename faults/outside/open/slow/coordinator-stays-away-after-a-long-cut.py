"""The network between the coordinator's three members drops all packets for 112 s, and is then sound again. Five seconds later one node dies.

faults/promises.md: while a minority is hurt, every object answers within a minute. All three members run, and can reach each other.
But their votes go over the connections that they had before the cut, which nothing times out. So they wait for the kernel's next retransmission,
whose gaps double up to two minutes. With --control the cut lasts 5 s. It needs root, for a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time

from staging.lib import alive
from staging.ops import Site, tallies
from staging.rig import staged, verdict

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})


def run(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    staged(done.returncode == 0, done.stderr)
    return done.stdout


# A packet that is dropped on its way in is lost as on a wire. On its way out, the sender would be told.
run("ip link set lo up && nft add table inet t && nft add chain inet t c '{type filter hook input priority 0;}'")
with Site(tallies(), 26020, "--shards", 1, "--coordinators", 3) as site:
    saved = site.count(times=3)
    staged(site.whole(), "not at full strength")
    firsts = [int(server.split(":")[1]) for server in site.servers.split("/")[0].split(",")]
    ports = ",".join(str(first + i) for first in firsts for i in (1, 2, 3))
    run(f"nft add rule inet t c tcp dport '{{{ports}}}' drop && nft add rule inet t c tcp sport '{{{ports}}}' drop")
    time.sleep(5 if "--control" in sys.argv else 112)
    staged(site.read() == saved, "the owner did not go on serving")
    run("nft flush chain inet t c")
    time.sleep(5)
    print("connections that wait to retransmit:", re.findall(r"timer:\(on,([^,]*)", run("ss -Htno state established")))
    site.stop(site.where("tally", "t")["owner"])
    began = time.monotonic()
    found = site.read(seconds=125)
    took = time.monotonic() - began
    print(f"the dead node's tally read {found} after {took:.0f} s")
    staged(all(alive(member["pid"]) for member in site.members), "a member died")
verdict(
    [f"SERVICE: with the network sound and one node of three dead, its object had no owner for {took:.0f} s"]
    if took > 60
    else []
    if found == saved
    else [f"LOST: {found}"]
)
