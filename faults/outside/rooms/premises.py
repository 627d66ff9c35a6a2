"""A cluster that runs Rooms, whose nodes each have a clock and a small disk of their own, and whose links can be cut."""
import contextlib
import importlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

HERE = Path(__file__).resolve().parent
sys.path += [str(HERE.parent), str(HERE.parent / "open/slow")]

import clocks  # noqa: E402
from staging.lib import scratch  # noqa: E402
from staging.rig import JDK, javac, staged, within  # noqa: E402

rig = importlib.import_module("promise-check")
PROVIDER = f"provider=http://127.0.0.1:{rig.PROVIDER_PORT}"


def isolate() -> None:
    """Starts the script again with a network and mounts of its own."""
    if not os.environ.get("ROOMS_ISOLATED"):
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], {**os.environ, "ROOMS_ISOLATED": "yes"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def build() -> str:
    folder = scratch()
    (services := folder / "out/META-INF/services").mkdir(parents=True)
    (services / "dev.holdfast.api.Application").write_text("Rooms")
    javac(folder / "out", "api/target/*:api/target/classes", HERE / "Rooms.java")
    subprocess.run([f"{JDK}/jar", "cf", folder / "rooms.jar", "-C", folder / "out", "."], check=True)
    return str(folder / "rooms.jar")


class Premises:
    def __init__(self, folder: Path, nodes: int, flags: list[str], jar: str) -> None:
        self.folder, self.jar = folder, jar or build()
        options = SimpleNamespace(nodes=nodes, replicas=3, light_jit=True, tls=False, clocks=True, server="./holdfast")
        self.cluster = rig.Cluster(str(folder), options, ["--app", self.jar, "--set", PROVIDER, *flags])
        self.nodes: list[str] = list(self.cluster.nodes)

    def urls(self) -> list[str]:
        return [it["http"] for it in self.cluster.nodes.values()]

    def admin(self) -> list[str]:
        return ["--admin", ",".join(f"127.0.0.1:{self.cluster.port(it) + 1}" for it in self.nodes)]

    def set_clock(self, node: str, error: float) -> None:
        clocks.write_error(self.folder / f"{node}.clock", error)

    def leave_free(self, node: str, megabytes: int | None) -> None:
        """Another program takes all but so much of a node's disk, or with None gives it back."""
        ballast = self.folder / "cluster" / node / "ballast"
        surplus = 0 if megabytes is None else shutil.disk_usage(ballast.parent).free - (megabytes << 20)
        with open(ballast, "ab") as file:
            if megabytes is None:
                file.truncate(0)
            elif surplus > 0:
                with contextlib.suppress(OSError):  # The node may have just taken the last of it.
                    os.posix_fallocate(file.fileno(), file.tell(), surplus)

    def revive(self) -> list[str]:
        """Starts the nodes that have stopped by themselves, and returns them."""
        dead = [it for it in self.nodes if self.cluster.running[it].poll() is not None]
        self.cluster.kill(*dead)
        self.cluster.start(*dead)
        return dead

    def owner(self, room: str) -> str:
        return str(self.cluster.insist("GET", f"/objects/room/{room}", admin=True)["owner"])

    def is_whole(self, seconds: int = 90) -> bool:
        def is_well(node: str) -> bool:
            status, it = self.cluster.ask(node, "GET", "/cluster", admin=True, timeout=3)
            is_ready = self.cluster.ask(node, "GET", "/health/ready", admin=True, timeout=3)[0] == 200
            return is_ready and status == 200 and not it["underReplicatedShards"] and not it["unservedShards"]

        return bool(within(seconds, lambda: all(map(is_well, self.nodes))))


@contextlib.contextmanager
def premises(*flags: str, nodes: int = 3, disk_megabytes: int = 800, jar: str = "") -> Iterator[Premises]:
    """The nodes' logs are copied to the folder that KEEP_LOGS names, if any."""
    folder = scratch()
    with contextlib.ExitStack() as stack:
        for number in range(1, nodes + 1):
            (disk := folder / f"cluster/n{number}").mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_megabytes}m,mode=700", "none", disk], check=True)
            stack.callback(subprocess.call, ["umount", "-l", disk])
        it = Premises(folder, nodes, list(flags), jar)
        stack.callback(keep_logs, folder)
        stack.callback(it.cluster.close)
        it.cluster.cut("none")
        it.cluster.start(*it.cluster.all)
        staged(it.is_whole(), "the cluster did not start")
        yield it


def keep_logs(folder: Path) -> None:
    target = os.environ.get("KEEP_LOGS", "")
    for log in folder.glob("*.log") if target else ():
        os.makedirs(target, exist_ok=True)
        shutil.copy(log, target)
