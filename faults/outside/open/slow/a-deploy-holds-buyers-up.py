#!/usr/bin/env python3
"""A deploy in the full sale must not hold its buyers up for a quarter of a second.

See journal/a-deploy-in-the-sale.md.
"""
import sys

from staging.sale import p99s

worst = max(it or float("inf") for it in p99s(r"hot [^|]* p99", 32, ["12s:deploy"])[12:])
print(f"the buyers' p99 was up to {worst:.0f} ms in a second of the deploy")
sys.exit(0 if worst < 250 else 1)
