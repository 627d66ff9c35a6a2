"""What the attacks on the clients share: an application with an authenticator, Chromium, the shipped proxies, and the Java client."""

import atexit
import contextlib
import glob
import http.server
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import zipfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from staging.lib import scratch
from staging.rig import HERE, JDK, Rig, javac, lab, staged, within

SIGNED_IN = {"Authorization": "Bearer stage.9000000000000"}


def desks(mark: str = "") -> str:
    """Builds the application. Jars with different marks are different releases."""
    jar: str = lab(MORE=Path(HERE, "apps/Desk.txt").read_text() + f'static final String MARK = "{mark}";', DEFINE="defineDesks(app);")
    with zipfile.ZipFile(jar, "a") as files:
        files.writestr("blank.html", "<!doctype html><title>Desks</title>")
    return jar


def open_desk(rig: Rig, desk: str, op: int = 0, pad: str = "") -> Any:
    entry, headers = {"op": op, "pad": pad, "refuse": False, "mute": False}, {**SIGNED_IN, "Idempotency-Key": os.urandom(8).hex()}
    return staged(within(60, lambda: next((it for n in rig.up() if (it := rig.ask(n, "POST", f"/desks/{desk}", entry, headers))[0] == 200), None)), desk)[1]


def larkfield(port: int, decide: Callable[[], str], *flags: str) -> Rig:
    """Starts Larkfield with the show "s", and a provider that answers each charge as `decide` says at its first attempt."""
    decisions: dict[str, str] = {}

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            hold = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["hold"]
            answer = json.dumps({"status": decisions.setdefault(hold, decide()) if self.path == "/charges" else "refunded"}).encode()
            with contextlib.suppress(OSError):
                self.wfile.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(answer), answer))

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port + 99), Provider).serve_forever, daemon=True).start()
    rig = Rig("examples/larkfield/target/holdfast-larkfield.jar", port, "--payments", f"http://127.0.0.1:{port + 99}", *flags)
    within(30, lambda: rig.ask("n1", "PUT", "/shows/s", {"seats": 400, "holdMillis": 1500})[0] in (200, 201))
    return rig


def certificate(name: str) -> Path:
    """Returns a folder with cert.pem and key.pem for the name, and both of them in public.pem."""
    folder: Path = scratch()
    words = f"openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN={name} -addext subjectAltName=DNS:{name} -keyout key.pem -out cert.pem"
    subprocess.run(words.split(), cwd=folder, check=True, capture_output=True)
    (folder / "public.pem").write_text((folder / "key.pem").read_text() + (folder / "cert.pem").read_text())
    return folder


def start_group(command: list[str], **options: Any) -> subprocess.Popen[bytes]:
    """The group ends with this script. Its leader is never reaped before, so its number cannot pass to another."""
    process = subprocess.Popen(command, start_new_session=True, **options)
    atexit.register(os.killpg, process.pid, signal.SIGKILL)
    return process


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def proxy(kind: str, rig: Rig, port: int, front: Path | None = None) -> str:
    """Starts nginx or HAProxy with the settings in deploy/proxies, and returns its address.

    With `front`, a certificate's folder, it speaks TLS and HTTP/2 to clients. It speaks TLS to nodes that have it.
    """
    staged(shutil.which(kind), f"apt-get install {kind}")
    folder, text = scratch(), Path(glob.glob(f"deploy/proxies/{kind}.*")[0]).read_text()
    encrypts = rig.tls
    for n in rig.nodes:
        text = text.replace(f"host{n[1:]}:7000 check port 7001", f"host{n[1:]}:7000 check port {rig.port(n, 'admin')}")
        more = f" ssl ca-file {rig.tls}/ca.pem check-ssl" if encrypts and kind == "haproxy" else ""
        text = text.replace(f"host{n[1:]}:7000", f"127.0.0.1:{rig.port(n)}{more}")
    if kind == "nginx":
        secure = f" ssl http2; ssl_certificate {front}/cert.pem; ssl_certificate_key {front}/key.pem" if front else ""
        text = text.replace("*:8080", f"127.0.0.1:{port}{secure}").replace("http://holdfast", "https://holdfast" if encrypts else "http://holdfast")
        paths = "".join(f"{it}_temp_path {folder};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        text = f"daemon off; master_process off; pid {folder}/pid; events {{ worker_connections 16384; }} http {{ access_log off; {paths} {text} }}"
    else:
        text = text.replace("*:8080", f"127.0.0.1:{port}" + (f" ssl crt {front}/public.pem alpn h2,http/1.1" if front else ""))
    (folder / "conf").write_text(text)
    start_group([kind, "-c" if kind == "nginx" else "-f", str(folder / "conf")], stderr=open(folder / "log", "w"), stdout=subprocess.DEVNULL)
    staged(within(10, lambda: listens(port)), (folder / "log").read_text())
    return f"{'https' if front else 'http'}://localhost:{port}"


def slow_link(port: int, to: int, bytes_a_second: int) -> None:
    """Passes each connection's bytes on to another port, at that pace."""

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while chunk := source.recv(4096):
                sink.sendall(chunk)
                time.sleep(len(chunk) / bytes_a_second)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(door: socket.socket) -> None:
        while True:
            near, far = door.accept()[0], socket.create_connection(("127.0.0.1", to))
            for ends in (near, far), (far, near):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()


class Browser:
    """A headless Chromium with one tab, driven through its DevTools pipe."""

    def __init__(self) -> None:
        staged(shutil.which("chromium"), "apt-get install chromium")
        (its_input, self.orders), (self.answers, its_output) = os.pipe(), os.pipe()
        self.numbers, self.unread = itertools.count(1), bytearray()
        self.tab: dict[str, str] = {}
        flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync"
        flags += f" --no-proxy-server --remote-debugging-pipe --ignore-certificate-errors --user-data-dir={scratch()}"
        flags += " --no-sandbox" if os.geteuid() == 0 else ""
        line = f"exec chromium {flags} 3<&{its_input} 4>&{its_output}"
        start_group(["bash", "-c", line], pass_fds=(its_input, its_output), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        os.close(its_input)
        os.close(its_output)
        target = self.do("Target.createTarget", url="about:blank")["targetId"]
        self.tab = {"sessionId": self.do("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]}

    def do(self, method: str, **params: Any) -> Any:
        number = next(self.numbers)
        os.write(self.orders, json.dumps({"id": number, "method": method, "params": params, **self.tab}).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                self.unread += staged(os.read(self.answers, 1 << 20), "the browser died")
            text, self.unread = self.unread.split(b"\0", 1)
            if (message := json.loads(text)).get("id") == number:
                return message.get("result", {})

    def run(self, script: str) -> Any:
        got = self.do("Runtime.evaluate", expression=script, awaitPromise=True, returnByValue=True)
        staged("exceptionDetails" not in got, got)
        return got.get("result", {}).get("value")

    def open(self, url: str) -> None:
        self.do("Page.navigate", url=url)
        time.sleep(1.5)

    def sign_in(self, origin: str, user: str = "visitor") -> None:
        """Opens a page of that origin that has a session's cookie, and the TypeScript client as `Holdfast`."""
        self.open(origin + "/blank")
        self.run(f"document.cookie = 'session={user}.9000000000000; path=/'")
        staged(self.run("location.origin") == origin, f"{origin} does not open")
        self.load("client/typescript/dist/holdfast.js")

    def load(self, module: str) -> None:
        source = json.dumps(Path(module).read_text())
        self.run(f"import(URL.createObjectURL(new Blob([{source}], {{type: 'text/javascript'}}))).then(it => {{ Object.assign(globalThis, it); }})")


class Firefox(Browser):
    """The same for a headless Firefox, driven through Marionette on that port."""

    def __init__(self, program: str, port: int) -> None:
        profile = scratch()
        (profile / "user.js").write_text(f'user_pref("marionette.port", {port});')
        command = [program, "--headless", "--marionette", "--no-remote", "--profile", str(profile)]
        start_group(command, env={**os.environ, "HOME": str(profile)}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        staged(within(60, lambda: listens(port)), "Firefox does not start")
        self.line = socket.create_connection(("127.0.0.1", port)).makefile("rwb")
        self.hear()
        self.do("WebDriver:NewSession", acceptInsecureCerts=True, timeouts={"script": 120_000})

    def hear(self) -> Any:
        return json.loads(self.line.read(int(b"".join(iter(lambda: staged(self.line.read(1), "the browser died"), b":")))))

    def do(self, method: str, **params: Any) -> Any:
        order = json.dumps([0, 1, method, params]).encode()
        self.line.write(b"%d:%s" % (len(order), order))
        self.line.flush()
        _, _, error, result = self.hear()
        staged(not error, error)
        return result

    def run(self, script: str) -> Any:
        return self.do("WebDriver:ExecuteScript", script="return window.eval(arguments[0])", args=[script])["value"]

    def open(self, url: str) -> None:
        self.do("WebDriver:Navigate", url=url)


def java_backend(trusted: str, *words: str, java: str = f"{JDK}/java") -> list[str]:
    """Returns the command that runs apps/Backend.java on the built Java client, trusting one file of certificates."""
    folder = scratch()
    path = ":".join(["client/target/holdfast-client.jar", *glob.glob("json-rules/target/*.jar"), *glob.glob("cli/target/lib/jackson-*")])
    javac(folder, path, "--release", "17", f"{HERE}/apps/Backend.java")
    return [java, "-Xmx384m", "-XX:+UseSerialGC", "-cp", f"{folder}:{path}", "Backend", trusted, *words]
