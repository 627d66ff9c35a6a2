#!/usr/bin/env python3
"""Four seeds of the simulator must pass: see journal/bugs/four-seeds-fail.md.

A change that shifts the simulator's draws can make a seed pass without mending anything, so this only reports.
Run it from the root of a checkout. It exits with 1 while a seed fails, and with 0 once none does.
"""
import subprocess, sys

SEEDS = [["--seed", "27143723"], ["--seed", "27157169"], ["--seed", "27161381"], ["--losses", "--seed", "27022191"]]

failed = [seed[-1] for seed in SEEDS if subprocess.run(["./holdfast", "simulate", *seed], capture_output=True).returncode != 0]
print(f"{len(failed)} of {len(SEEDS)} seeds fail: {' '.join(failed)}")
sys.exit(1 if failed else 0)
