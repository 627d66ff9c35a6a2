#!/usr/bin/env python3
"""A client's write must still be taken after a stranger has stored all that he can through an open route.

With --control he stores nothing. See journal/bugs/a-stranger-who-looks-like-a-crowd.md.
"""
import sys
import time

from staging.rig import staged, verdict, within
from staging.rooms import isolate, premises

STORES_MAX = 0 if "--control" in sys.argv else 1200

isolate()
with premises(disk_megabytes=600) as it:

    def is_taken(path: str) -> bool:
        return bool(within(10, lambda: it.cluster.ask("n1", "POST", path)[0] == 200))

    staged(is_taken("/rooms/honest/store"), "the first write was not taken")
    stored = next((number for number in range(STORES_MAX) if not is_taken(f"/rooms/r{number}/store")), STORES_MAX)
    print(f"The stranger stored {stored // 2} MB")
    time.sleep(15)
    is_served = is_taken("/rooms/honest/store")
verdict(["REFUSED: the other client's write was not taken"] * (not is_served))
