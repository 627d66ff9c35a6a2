#!/usr/bin/env python3
"""A seed of the simulator must pass: see journal/bugs/a-cut-link-stalls-three-nodes.md.

A change that shifts the simulator's draws can make a seed pass without mending anything, so this only reports.
Run it from the root of a checkout. It exits with 1 while the seed fails, and with 0 once it does not.
"""
import subprocess, sys

failed = subprocess.run(["./holdfast", "simulate", "--seed", "28314098"], capture_output=True).returncode != 0
print("seed 28314098", "fails" if failed else "passes")
sys.exit(1 if failed else 0)
