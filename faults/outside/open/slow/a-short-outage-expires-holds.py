#!/usr/bin/env python3
"""After two seconds without its provider, the full sale must still charge each hold in its time.

See journal/coming-back-from-a-fault.md.
"""
from staging.sale import must_charge_in_time

must_charge_in_time(30, "6s:provider-down:2s")
