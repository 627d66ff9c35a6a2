"""From a built checkout, in a network of its own: NODES SECONDS [flags of bench sale]. Kills all nodes a third of the way in.
A change stream follows throughout. It begins again at any gap, so every moment is restorable if it never does, and reaches the end."""
import os, sys; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from moments import *
nodes, seconds, place, top = sys.argv[1], int(sys.argv[2]), scratch(), scratch()
with Cluster("c", "--nodes", nodes, "--payments", "http://127.0.0.1:16000", "--backup", str(place), *os.environ.get("CLUSTER", "").split(), port=16100) as c:
    reader = subprocess.Popen(f"./holdfast changes show --backup {place} --follow --cursor {top}/cursor 2>{top}/err | grep --line-buffered '\"restart\"' >{top}/restarts", shell=True, start_new_session=True)
    try:
        sale = subprocess.Popen(["./holdfast", "bench", "sale", "--cluster", c.dir + "/cluster.json", "--provider", "127.0.0.1:16000", "--duration", f"{seconds}s", "--patience", "120s", "--out", top / "out", *sys.argv[3:]], stdout=open(top / "sale", "w"), stderr=subprocess.STDOUT)
        staged(within(200, lambda: re.search(r"(?m)^ *\d+s ", (top / "sale").read_text())), "no sale"); time.sleep(seconds / 3)
        killed = time.time(); [c.kill(n) for n in c.nodes]; time.sleep(1); [c.restart(n) for n in c.nodes]
        sale.wait(); ended = time.time(); print("sale exits with", sale.returncode, (top / "sale").read_text().splitlines()[-1][:400]); time.sleep(7)
    finally: os.killpg(reader.pid, signal.SIGKILL)
    rest = subprocess.run(f"./holdfast changes show --backup {place} --cursor {top}/cursor | grep -c '\"restart\"'", shell=True, capture_output=True, text=True)
    refused = [said for at in (killed - .2, killed + .5, killed + 8, killed + 16, ended) for code, said in [holdfast("export", "account", "nobody", "--backup", place, "--at", text_of(at))] if "does not hold" in said]
    restarts = (top / "restarts").read_text().splitlines() + [rest.stderr] * int(rest.stdout); print((top / "err").read_text()[-400:], rest.stderr[-300:])
verdict(refused + restarts + ["the sale found a wrong answer"] * (sale.returncode == 1))
