#!/usr/bin/env python3
"""The full sale must be calm a minute after its provider's return.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_end_calm

must_end_calm(98, "3s:provider-down:30s")
