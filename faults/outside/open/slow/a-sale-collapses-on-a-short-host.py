#!/usr/bin/env python3
"""The full sale must keep up on a host that withholds ten of its 32 cores.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_end_calm

must_end_calm(30, "5s:take-cores=10:25s")
