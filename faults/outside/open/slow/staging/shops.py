"""For cases about deploys: versions of a small shop, and a cluster whose --app can be overwritten."""
import collections
import glob
import random
import re
import shutil
import sys
from pathlib import Path

from staging.lib import scratch
from staging.rig import Rig, holdfast, within
from staging.versions import jar

CONTROL = "--control" in sys.argv
THROW = 'if (System.nanoTime() != 0) throw new IllegalStateException("a bug");'
SHOP = """record Seen(String jar, long n, String note) {}
  /*MORE*/
  static void nap(long millis) { try { Thread.sleep(millis); } catch (InterruptedException e) { throw new IllegalStateException(e); } }
  static final class Till { final Counter n;
    Till(Context self) { n = self.counter("n"); }
    Reply add(Request r) { /*ADD*/ return Reply.ok(new Seen("/*NAME*/", n.next(), "")); }
    Reply see(Request r) { String note = ""; /*SEE*/ return Reply.ok(new Seen("/*NAME*/", n.get(), note)); } }
  public void define(Definition app) {
    app.type("till", Till::new).post("/tills/{id}", Till::add).get("/tills/{id}", Till::see); /*DEFINE*/ }"""


def shop(name: str, **marks: str) -> str:
    """Builds NAME.jar, whose tills count their writes and say which jar answered."""
    built = Path(jar(SHOP, NAME=name, **marks))
    return str(built.rename(built.with_name(name + ".jar")))


class Shops(Rig):
    """Nodes whose --app is `own`, a copy of the jar."""

    def __init__(self, app: str, *flags: str) -> None:
        self.own = str(shutil.copy(app, scratch() / "app.jar"))
        super().__init__(self.own, 21000, *flags)

    def deploy(self, word: str) -> int:
        code, said = holdfast("deploy", word, *self.admin(*self.nodes))
        print(f"deploy {Path(word).name} exits with {code}:", *said.splitlines()[-3:], sep="\n    ")
        return int(code)

    def stage(self) -> str:
        """The step of the deploy that is under way, or nothing."""
        status, survey = self.ask(random.choice(self.up()), "GET", "/deployment", kind="admin", timeout=2)
        trial = survey["deployment"].get("trial") if status == 200 else None
        return str(trial["stage"]).upper() if trial else ""

    def answers(self, field: str = "jar") -> dict[str, int]:
        """Counts what 48 tills say in that field, and the statuses of those that say nothing."""
        def one(till: int) -> str:
            path = f"/tills/probe{till}"
            got = within(20, lambda: (it := self.ask(random.choice(self.up()), "GET", path, timeout=5))[0] not in (0, 429, 503) and it)
            return str(got[1][field] if got and got[0] == 200 else got and got[0])

        return dict(collections.Counter(map(one, range(48))))

    def ever_writes(self) -> bool:
        """Writes to one new till after another, until one succeeds."""
        return bool(within(45, lambda: self.ask("n1", "POST", f"/tills/t{random.getrandbits(32)}", timeout=1)[0] == 200, 0.3))

    def logged(self, pattern: str) -> list[str]:
        files = sorted(glob.glob(self.dir + "/*.log") + glob.glob(self.dir + "/logs/n*.log"))
        return [f"{Path(it).name}: {line.strip()[:240]}" for it in files for line in open(it, errors="replace") if re.search(pattern, line)]
