"""Drives sale.mjs. Importing it moves the script into a loopback network of its own. Run from the root of a built checkout, as root."""

import os
import resource
import sys
import time

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})

os.system("ip link set lo up")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

T0 = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - T0:6.1f}", *words)
