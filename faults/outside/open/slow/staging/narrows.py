"""Slows the links between nodes to 600 kB a second each. It needs tc, and a network of its own."""
import re
import subprocess

from .rig import staged


def narrow(ports: set[int], pid: int | None = None) -> None:
    """Gives each way of each connection to one of these ports a queue of its own. With a pid, only that process's connections get one."""
    lines = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True).stdout.splitlines()
    mine = [[int(it.rsplit(":", 1)[1]) for it in line.split()[2:4]] for line in lines if pid is None or f"pid={pid}," in line]
    ends = sorted({way for near, far in mine for way in ((near, far), (far, near))})
    subprocess.run("tc qdisc del dev lo root".split(), capture_output=True)
    orders = ["qdisc add dev lo root handle 1: htb"]
    for number, (near, far) in enumerate((it for it in ends if ports & set(it)), 1):
        orders += [
            f"class add dev lo parent 1: classid 1:{number} htb rate 4800kbit",
            f"qdisc add dev lo parent 1:{number} pfifo limit 100",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {near} 0xffff match ip dport {far} 0xffff flowid 1:{number}",
        ]
    staged(len(orders) > 1 and subprocess.run(["tc", "-batch", "-"], input="\n".join(orders), text=True).returncode == 0, "tc cannot narrow the links")


def carried_bytes() -> int:
    """Counts what all the narrowed connections have carried."""
    classes = subprocess.run("tc -s class show dev lo".split(), capture_output=True, text=True, check=True).stdout
    return sum(map(int, re.findall(r"Sent (\d+) bytes", classes)))
