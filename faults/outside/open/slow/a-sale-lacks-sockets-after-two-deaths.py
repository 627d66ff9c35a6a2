#!/usr/bin/env python3
"""The full sale must be calm a minute after its owner's death, though another node died before.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_end_calm

must_end_calm(108, "8s:kill-follower:3s", "40s:kill-owner:3s")
