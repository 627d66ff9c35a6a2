"""A cluster that runs Tally, and a small HTTP client for it."""
import asyncio
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

JDK = Path(os.environ.get("JAVA_HOME") or glob.glob("/usr/lib/jvm/*25*")[0]) / "bin"
PROVIDER_PORT = 23999
sys.stdout.reconfigure(line_buffering=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def require(condition, otherwise):
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


def build(folder, name, edit=lambda source: source, padding=0):
    out = Path(folder) / ("jar-" + name)
    (out / "META-INF/services").mkdir(parents=True)
    (out / "META-INF/services/dev.holdfast.api.Application").write_text("Tally")
    (out / "Tally.java").write_text(edit((Path(__file__).parent / "Tally.java").read_text().replace("@JAR@", name)))
    (out / "padding").write_bytes(os.urandom(padding))
    subprocess.run([JDK / "javac", "-proc:none", "-cp", "api/target/*:api/target/classes", "-d", out, out / "Tally.java"], check=True)
    subprocess.run([JDK / "jar", "cf0", f"{folder}/{name}.jar", "-C", out, "."], check=True)
    return f"{folder}/{name}.jar"


class Connection:
    def __init__(self, port):
        self.port, self.streams = port, None

    async def ask(self, method, path, key=None, timeout=20):
        """Returns the status and the body. The status is 0 if the request may have left, and -1 if it has not."""
        status = -1
        try:
            async with asyncio.timeout(timeout):
                self.streams = self.streams or await asyncio.open_connection("127.0.0.1", self.port)
                (reader, writer), status = self.streams, 0
                extra = f"Idempotency-Key: {key}\r\n" if key else ""
                writer.write(f"{method} {path} HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n{extra}\r\n".encode())
                head, body = await read_message(reader)
                if b"connection: close" in head:
                    self.close()
                return int(head[9:12]), json.loads(body) if body.startswith(b"{") else body
        except (OSError, EOFError, TimeoutError):
            self.close()
            return status, None

    def close(self):
        if self.streams:
            self.streams[1].close()
        self.streams = None


async def read_message(reader):
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    length = head.partition(b"content-length:")[2].partition(b"\r")[0]
    return head, await reader.readexactly(int(length or 0))


async def ask(port, method, path, key=None, timeout=20):
    connection = Connection(port)
    try:
        return await connection.ask(method, path, key, timeout)
    finally:
        connection.close()


async def provide(reader, writer):
    try:
        while True:
            _, body = await read_message(reader)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
    except (OSError, EOFError, asyncio.CancelledError):
        writer.close()


async def within(seconds, attempt):
    end = time.monotonic() + seconds
    while not (got := await attempt()) and time.monotonic() < end:
        await asyncio.sleep(0.2)
    return got


class Cluster:
    def __init__(self, folder, jar, *flags, port=23000, heap="512m"):
        self.folder, self.started = str(folder), []
        command = ["./holdfast", "cluster", "--dir", self.folder, "--base-port", str(port), "--app", jar, "--heap", heap]
        command += ["--set", f"provider=http://127.0.0.1:{PROVIDER_PORT}", "--node-option=--rehearsal=0s", *flags]
        self.launcher = subprocess.Popen(command, stdout=open(self.folder + ".out", "w"), stderr=subprocess.STDOUT)
        while not os.path.exists(self.folder + "/cluster.json"):
            require(self.launcher.poll() is None, open(self.folder + ".out").read())
            time.sleep(0.1)
        self.file = json.load(open(self.folder + "/cluster.json"))
        self.nodes = {it["name"]: it for it in self.file["nodes"]}
        # A descriptor cannot come to mean another process, as a number can.
        self.handles = {name: os.pidfd_open(it["pid"]) for name, it in self.nodes.items()}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in self.handles:
            self.signal(name, signal.SIGKILL)
        self.launcher.terminate()
        self.launcher.wait()
        for name in self.nodes:
            self.wipe(name)

    def port(self, name, kind="http"):
        return int(self.nodes[name][kind].rsplit(":", 1)[1])

    def signal(self, name, number):
        try:
            signal.pidfd_send_signal(self.handles[name], number)
        except ProcessLookupError:
            pass

    def wipe(self, name):
        command = self.nodes[name]["command"]
        for flag in "--data", "--run-dir":
            shutil.rmtree(command[command.index(flag) + 1], ignore_errors=True)

    def start(self, name, command=None):
        log = open(f"{self.folder}/{name}.again.log", "a")
        self.started.append(subprocess.Popen(command or self.nodes[name]["command"], stdout=log, stderr=subprocess.STDOUT))
        self.handles[name] = os.pidfd_open(self.started[-1].pid)

    async def is_whole(self, seconds=60):
        async def look():
            for name in self.nodes:
                status, it = await ask(self.port(name, "admin"), "GET", "/cluster", timeout=3)
                if status != 200 or it["underReplicatedShards"] or it["unservedShards"]:
                    return False
                if (await ask(self.port(name, "admin"), "GET", "/health/ready", timeout=3))[0] != 200:
                    return False
            return True

        return await within(seconds, look)

    async def owner(self, thing):
        for name in self.nodes:
            status, it = await ask(self.port(name, "admin"), "GET", "/objects/tally/" + thing, timeout=3)
            if status == 200 and it.get("owner") in self.nodes:
                return it["owner"]
        return "n1"

    async def begin(self, *words):
        admin = ",".join(f"127.0.0.1:{self.port(name, 'admin')}" for name in self.nodes)
        return await asyncio.create_subprocess_exec("./holdfast", *words, "--admin", admin, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    async def command(self, *words):
        process = await self.begin(*words)
        said = (await process.communicate())[0].decode().strip()
        return process.returncode, said
