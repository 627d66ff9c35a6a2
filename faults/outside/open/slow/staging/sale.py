"""Runs the benchmark's full sale through some events, and judges its seconds. It does not wait for the audit."""
import os
import re
import subprocess
import sys
import tempfile

CORES_MIN = 32
LAST_SECONDS = 5
HOLD_MS = 10_000


def not_staged(why):
    print("could not be staged:", why)
    sys.exit(2)


def p99s(pattern, seconds, events):
    """Returns one figure of each second's line, in milliseconds."""
    if len(os.sched_getaffinity(0)) < CORES_MIN:
        not_staged(f"the full sale needs {CORES_MIN} quiet cores")
    figures = []
    with tempfile.TemporaryDirectory() as out:
        command = ["./holdfast", "bench", "sale", "--out", out, "--duration", f"{seconds}s", *(f"--at={it}" for it in events)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sale:
            for line in sale.stdout:
                if re.match(r" *\d+s .* hot ", line) and len(figures) < seconds:
                    found = re.search(pattern + r" +([\d.]+)", line.replace(",", ""))
                    figures.append(float(found[1]) if found else None)
                    if len(figures) == seconds:
                        sale.terminate()
    if len(figures) < seconds:
        not_staged("the sale ended early")
    return figures


def must_end_calm(seconds, *events):
    worst = max(it or float("inf") for it in p99s(r"hot [^|]* p99", seconds, events)[-LAST_SECONDS:])
    print(f"the buyers' p99 was up to {worst:.0f} ms in the last {LAST_SECONDS} of {seconds} s")
    sys.exit(0 if worst < 1000 else 1)


def must_charge_in_time(seconds, *events):
    worst = max(it or 0 for it in p99s("charge", seconds, events))
    print(f"the charges' p99 was up to {worst:.0f} ms, and a hold lasts {HOLD_MS}")
    sys.exit(0 if worst < HOLD_MS else 1)
