#!/usr/bin/env python3
"""The full sale must be calm a minute after a surge.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_end_calm

must_end_calm(72, "4s:surge=5x:3s")
