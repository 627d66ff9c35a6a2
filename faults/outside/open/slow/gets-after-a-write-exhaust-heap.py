"""One turn adds up a map of 400 MB, a `get` at a time, on a heap of 256 MB. It keeps none of the values. Its object has just had a small write.

OrderedMap.java: "Only the entries that a turn touches are read or logged, so it may be larger than memory." docs/architecture.md: memory stays bounded.
The control makes the same write, but a few seconds before the sum.
"""

import re
import socket
import sys
import time

from staging.rig import Rig, lab, staged, verdict, within

CONTROL, SMALL, LARGE = "--control" in sys.argv, 2000, 20000
MORE = r"""static final class Folder { final Counter count; final OrderedMap<String, byte[]> files;
  Folder(Context self) { count = self.counter("count"); files = self.map("files", String.class, byte[].class); }
  static String name(long n) { return UUID.nameUUIDFromBytes(("" + n).getBytes()).toString(); }
  Reply add(Request r) {
    for (long i = r.query("count", 1, 1, 9999); i > 0; i--) files.put(name(count.next()), new byte[(int) r.query("bytes", 0, 0, 99999)]);
    return Reply.noContent(); }
  Reply size(Request r) { long sum = 0; for (long n = 1; n <= r.query("count", 0, 0, 99999); n++) sum += files.get(name(n)).orElseThrow().length;
      return Reply.ok(sum); } }"""
DEFINE = 'app.type("folder", Folder::new).post("/folders/{id}", Folder::add).get("/folders/{id}", Folder::size);'
with Rig(lab(MORE=MORE, DEFINE=DEFINE), 26300, heap="256m") as rig:
    for n, (count, size) in enumerate([(50, 100)] * (SMALL // 50) + [(100, 20000)] * (LARGE // 100)):
        staged(
            within(
                60,
                lambda: rig.ask("n1", "POST", f"/folders/f?count={count}&bytes={size}", headers={"Idempotency-Key": str(n)})[0] == 204,
                0.05,
            ),
            "the folder could not be filled",
        )
    broken = []
    for attempt in range(3):
        time.sleep(3)
        staged(len(rig.up()) == 3, "a node died before the sum")
        owner = rig.where("folder", "f")["owner"]
        link = socket.create_connection(("127.0.0.1", rig.port(owner)))
        link.settimeout(40)
        write = b"POST /folders/f?bytes=20000 HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n"
        if CONTROL:
            link.sendall(write)
            time.sleep(3)
        link.sendall(
            (b"" if CONTROL else write) + b"GET /folders/f?count=%d HTTP/1.1\r\nHost: x\r\nConnection: close\r\n\r\n" % (SMALL + LARGE)
        )
        try:
            said = link.makefile("rb").read()
        except OSError as e:
            said = repr(e).encode()
        print("statuses", re.findall(rb"HTTP/1.1 (\d+)", said), said[-60:])
        time.sleep(2)
        if dead := sorted(set(rig.nodes) - set(rig.up())):
            rig.grep("OutOfMemory")
            broken.append(f"CRASH: {', '.join(dead)} died of one read of a map that is larger than the heap")
            break
verdict(broken)
