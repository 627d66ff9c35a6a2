#!/usr/bin/env python3
"""The full sale must be calm a minute after its majority's return.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_end_calm

must_end_calm(83, "8s:pause-majority:10s")
