#!/usr/bin/env python3
"""An authenticator that asks the JDK for a list of the size that a token names must fail only its request.

The JDK's arrays meet a checkpoint, as CheckpointsIT shows. A linked list has none.
A feed's fold meets the same checkpoints, and has the same gap: see journal/bugs/091-greedy-fold.md.
Run it from the root of a built checkout. It exits with 1 while the bug is there, with 0 once it is gone, and with 2 if it could not be staged.
"""
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SOURCE = """import dev.holdfast.api.*;
import java.util.stream.*;
public final class Greedy implements Application {
  public void define(Definition app) {
    app.authenticator(knock -> knock.query("bytes").map(bytes -> "ann" + IntStream.range(0, Integer.parseInt(bytes))
        .boxed().collect(Collectors.toCollection(java.util.LinkedList::new)).size()));
    app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.noContent());
  }
}"""


def status(node, size):
    connection = http.client.HTTPConnection(node["http"].split("//")[-1], timeout=15)
    try:
        connection.request("GET", f"/things/a?bytes={size}")
        return connection.getresponse().status
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def require(condition, otherwise):
    if not condition:
        print("could not be staged:", otherwise)
        sys.exit(2)


with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    (folder / "Greedy.java").write_text(SOURCE)
    (folder / "app/META-INF/services").mkdir(parents=True)
    (folder / "app/META-INF/services/dev.holdfast.api.Application").write_text("Greedy")
    jdks = [*Path("/usr/lib/jvm").glob("*25*"), *filter(None, [os.environ.get("JAVA_HOME")])]
    javac = f"{jdks[0]}/bin/javac" if jdks else "javac"
    built = subprocess.run(
        [javac, "-proc:none", "-cp", "api/target/*:api/target/classes", "-d", folder / "app", folder / "Greedy.java"]
    )
    require(built.returncode == 0, "the application does not compile")
    jar = shutil.make_archive(folder / "app", "zip", folder / "app")
    cluster = subprocess.Popen(
        [
            "./holdfast",
            "cluster",
            "--dir",
            folder / "cluster",
            "--base-port",
            "26120",
            "--nodes",
            "3",
            "--heap",
            "256m",
            "--app",
            jar,
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        description, deadline = folder / "cluster/cluster.json", time.monotonic() + 120
        while not description.exists() and cluster.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        require(description.exists(), "the cluster did not start")
        node = json.loads(description.read_text())["nodes"][0]
        require(any(status(node, 8) == 204 for _ in range(10)), "a modest token is not served")
        greedy, after = status(node, 1 << 30), status(node, 8)
    finally:
        cluster.terminate()
        cluster.wait()

print(f"the greedy token got {greedy}, and the modest one after it {after}")
sys.exit(0 if greedy == 500 and after is not None else 1)
