"""Behind nginx, with the settings in deploy/proxies, one client asks three times for a page whose reply has a header of 5 kB. Others read other objects.

A reply's headers may have 16 KiB (guide), and those settings are to serve requests (running). The page must arrive, and the others must
go on being served. With --control the header has 1 kB."""

import time

from staging.rig import SHIFT, Rig, lab, staged, verdict
from staging.talking import CONTROL, HALL, proxy, through

bad, door, size = [], 27180 + SHIFT, 1000 if CONTROL else 5000
with Rig(lab(**HALL), 27160) as rig:
    staged(rig.whole() and through(rig.port("n1"), "GET", f"/halls/a/page?bytes={size}")[0] == 200, "a node does not serve the page")
    log = proxy("nginx", rig, door)
    staged(all(through(door, "POST", f"/halls/b{i}")[0] == 200 for i in range(20)), "nginx serves nothing")
    status, began, others = max(through(door, "GET", f"/halls/a/page?bytes={size}")[0] for _ in range(3)), time.monotonic(), []
    while (since := time.monotonic() - began) < 14:
        others.append((since, through(door, "POST", f"/halls/b{len(others)}")[0]))
        time.sleep(0.1)
    failed = [it for it in others if it[1] != 200]
    print(
        f"the page got {status}; of the {len(others)} requests after that, {len(failed)} failed\n"
        + "".join(line[:170] + "\n" for line in log.read_text().splitlines()[:4])
    )
    if status != 200:
        bad.append(f"PAGE: a reply with a header of {size} bytes became {status}")
    if failed:
        bad.append(
            (
                f"OTHERS: after those three requests, {len(failed)} requests to other objects got {failed[0][1]}, for {failed[-1][0]:.0f} "
                f"s, while every node was well"
            )
        )
verdict(bad)
