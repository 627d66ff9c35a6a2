"""A cluster with TLS that is set up as docs/running.md says for separate machines, each of which is an address on loopback."""
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from small_sale import PROVIDER_PORT, doors, until

MEMBERS = ["zk1", "zk2", "zk3"]
JAR = "examples/larkfield/target/holdfast-larkfield.jar"
JVM = "-Xmx512m -XX:TieredStopAtLevel=1"


def address_of(name: str) -> str:
    return f"127.0.{2 if name in MEMBERS else 1}.{name[-1]}"


class Machines:
    def __init__(self, folder: Path, checkout: Path) -> None:
        self.checkout = checkout
        self.folder, self.run_folder = folder, Path(tempfile.mkdtemp(dir="/dev/shm"))
        self.members = self.coordinator = ",".join(f"{address_of(it)}:2181" for it in MEMBERS)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.place = folder / "place"
        self.place.mkdir()
        self.app = Path(shutil.copy(checkout / JAR, folder / "app.jar"))
        os.environ.update(HOLDFAST_JAVA_OPTS=JVM, HOLDFAST_TLS=str(self.tls("n9")), SSL_CERT_FILE=f"{self.tls('n9')}/ca.pem")
        self.must("certs", "--dir", folder / "certs", *map(address_of, MEMBERS + [f"n{it}" for it in range(1, 10)]))

    def can_deploy(self) -> bool:
        """The builds that cannot have no continuous backup either."""
        return "\n  deploy " in (self.checkout / "holdfast").read_text()

    def tls(self, name: str) -> Path:
        return self.folder / "certs" / address_of(name)

    def nodes(self) -> list[str]:
        return sorted(set(self.running) - set(MEMBERS))

    def run(self, *words: object, is_quiet: bool = False) -> tuple[int, str]:
        admin = {"HOLDFAST_ADMIN": ",".join(f"{address_of(it)}:7001" for it in self.nodes() or ["n1"])}
        command = [f"{self.checkout}/holdfast", *map(str, words)]
        done = subprocess.run(command, env=os.environ | admin, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=200)
        if not is_quiet:
            print(time.strftime("%T $"), *words, f"  exits with {done.returncode}\n" + done.stdout[-2500:], flush=True)
        return done.returncode, done.stdout

    def must(self, *words: object) -> str:
        code, said = self.run(*words)
        assert code == 0, words
        return said

    def start(self, name: str, *flags: str) -> None:
        if name in MEMBERS:
            words = ["coordinator", f"--members={self.members}", f"--id={name[-1]}"]
        else:
            words = ["node", f"--coordinator={self.coordinator}", f"--name={name}", "--rehearsal=0s", f"--app={self.app}"]
            words += [f"--payments=http://127.0.0.1:{PROVIDER_PORT}"]
            words += [f"--machine={name}", f"--backup={self.place}"] if self.can_deploy() else []
        words += [f"--data={self.folder / name}", f"--run-dir={self.run_folder / name}", f"--tls={self.tls(name)}", *flags]
        print(time.strftime("%T"), "start", name, *flags, flush=True)
        with open(self.folder / f"{name}.log", "ab") as log:
            self.running[name] = subprocess.Popen([f"{self.checkout}/holdfast", *words], stdout=log, stderr=log)
        self.note_doors()

    def start_all(self, *names: str) -> None:
        for name in names:
            self.start(name)

    def stop(self, *names: str, how: signal.Signals = signal.SIGKILL) -> None:
        print(time.strftime("%T"), how.name, *names, flush=True)
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait()
        self.note_doors()
        time.sleep(1)

    def note_doors(self) -> None:
        doors[:] = [f"https://{address_of(it)}:7000" for it in self.nodes()]

    def reboot(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.run_folder / name, ignore_errors=True)

    def empty(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.folder / name)

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def await_status(self, *codes: int, words: str = "") -> str:
        def is_so() -> bool:
            code, said[0] = self.run("status", is_quiet=True)
            return code in codes and words in said[0]

        said = [""]
        try:
            until(f"status exits with {codes} {words}", is_so)
        finally:
            print(time.strftime("%T $ status\n") + said[0], flush=True)
        return said[0]

    def restart_in_turn(self, *names: str) -> None:
        for name in names:
            self.stop(name, how=signal.SIGTERM)
            self.start(name)
            self.await_status(0, 5)

    def close(self) -> None:
        self.stop(*self.running)
        shutil.rmtree(self.run_folder)
