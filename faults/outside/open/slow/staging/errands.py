"""What the cases about calls and deferred replies share: two small applications, and a service that is scripted byte by byte."""

import asyncio
import collections
import os
import random
import resource
import subprocess
import sys
import threading
import time

from staging.rig import SHIFT, lab, staged, within

if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})

os.system("ip link set lo up")
CONTROL = "--control" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def errands(destination=""):
    """A jar with errands. An errand starts calls by name, may cancel them, and notes how each ended. `destination` is appended to the service's declaration."""
    return lab(
        MORE="""
  record Start(List<String> names, String method, int deadline, int bytes) {}
  record End(String name, String how, int status, String body, boolean mayHaveTakenEffect, long at) {}
  static final class Errand {
    final Context self; final OrderedMap<String, Call> calls; final OrderedMap<Long, End> ends; final Counter n; final HttpCaller<String> service;
    Errand(Context self) {
      this.self = self; calls = self.map("calls", String.class, Call.class); ends = self.map("ends", Long.class, End.class); n = self.counter("n");
      service = self.httpCaller("ended", "service", String.class, (name, result) -> {
        if (result instanceof CallResult.Answered it) note(name, "answered", it.status(), new String(it.bytes(),
            java.nio.charset.StandardCharsets.ISO_8859_1), it.mayHaveTakenEffect());
        else note(name, "expired", 0, ((CallResult.Expired) result).lastFailure(), result.mayHaveTakenEffect());
      });
    }
    void note(String name, String how, int status, String body, boolean may) { ends.put(n.next(), new End(name, how, status, body, may,
        self.now().toEpochMilli())); }
    Reply start(Start order) {
      for (String name : order.names()) {
        CallRequest request = CallRequest.of(order.method(), "/" + self.id() + "/" + name);
        if (order.bytes() > 0) request = request.withBytes("application/octet-stream", new byte[order.bytes()]);
        calls.put(name, service.start(order.deadline() == 0 ? request : request.withDeadline(Duration.ofMillis(order.deadline())), name));
      }
      return Reply.noContent();
    }
    Reply cancel(Request r) {
      for (var call : calls.after("", 10000)) {
        Cancellation how = self.cancel(call.getValue());
        if (how != Cancellation.TOO_LATE) note(call.getKey(), "cancelled", 0, "", how != Cancellation.NO_EFFECT);
      }
      return Reply.noContent();
    }
    Reply read(Request r) { return Reply.ok(ends.after(0L, 10000).stream().map(Map.Entry::getValue).toList()); }
  }""",
        DEFINE=f"""
    app.destination(Destination.at("service", URI.create(app.setting("service").orElseThrow())){destination});
    app.type("errand", Errand::new).post("/errands/{{id}}", Start.class, Errand::start).delete("/errands/{{id}}",
        Errand::cancel).get("/errands/{{id}}", Errand::read);""",
    )


def start(rig, errand, *names, method="POST", deadline=0, size=0):
    order, key = {"names": names, "method": method, "deadline": deadline, "bytes": size}, {"Idempotency-Key": str(random.random())}
    staged(within(30, lambda: rig.ask(rig.up()[0], "POST", f"/errands/{errand}", order, key)[0] == 204), "a call could not be started")


def ends(rig, errand):
    return {it["name"]: it for it in rig.get(f"/errands/{errand}")}


def response(status, body=b"{}", *headers):
    return b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nContent-Length: %d\r\n%s\r\n%s" % (
        status,
        len(body),
        "".join(it + "\r\n" for it in headers).encode(),
        body,
    )


Attempt = collections.namedtuple("Attempt", "at method path headers body number link")


class Service:
    """Gives each attempt to `rule`, and sends whatever bytes that returns. An attempt's `number` counts those under its key, from 1.

    It closes any connection beyond `connections` as soon as it has accepted it."""

    def __init__(s, port, rule, connections=10**6):
        s.rule, s.attempts, s.port, s.loop, counts, lines = rule, [], port + SHIFT, asyncio.new_event_loop(), collections.Counter(), set()
        s.url = f"http://127.0.0.1:{s.port}"

        class Line(asyncio.Protocol):
            def connection_made(h, link):
                h.link, h.buffer = link, b""
                lines.add(h) if len(lines) < connections else link.close()

            def connection_lost(h, _):
                lines.discard(h)

            def data_received(h, data):
                h.buffer += data
                while (end := h.buffer.find(b"\r\n\r\n")) >= 0:
                    first, *fields = h.buffer[:end].decode("latin-1").split("\r\n")
                    headers = {name.lower(): value.strip() for name, value in (field.split(":", 1) for field in fields)}
                    if len(h.buffer) < (last := end + 4 + int(headers.get("content-length", 0))):
                        return
                    counts[key := headers["idempotency-key"]] += 1
                    attempt, h.buffer = (
                        Attempt(time.monotonic(), *first.split()[:2], headers, h.buffer[end + 4 : last], counts[key], h.link),
                        h.buffer[last:],
                    )
                    s.attempts.append(attempt)
                    if answer := s.rule(attempt):
                        h.link.write(answer)

        s.loop.run_until_complete(s.loop.create_server(Line, "127.0.0.1", s.port, backlog=4096))
        threading.Thread(target=s.loop.run_forever, daemon=True).start()


def draws():
    """A jar with draws. `PUT` opens one, each `GET` waits for its result for up to twenty minutes, and `POST` gives that result."""
    return lab(
        MORE="""static final class Draw { final Context self; final Cell<PendingReply> result;
  Draw(Context self) { this.self = self; result = self.cell("result", PendingReply.class); }
  Reply open(Request r) { result.set(self.defer(Duration.ofMinutes(20), Reply.noContent())); return Reply.noContent(); }
  Reply await(Request r) { return result.get().<Reply>map(it -> it).orElse(Reply.ok("no draw")); }
  Reply make(Request r) { return Reply.ok(self.reply(result.get().orElseThrow(), Reply.ok("seven"))); } }""",
        DEFINE='app.type("draw", Draw::new).put("/draws/{id}", Draw::open).get("/draws/{id}", Draw::await).post("/draws/{id}", Draw::make);',
    )


def nft(*orders):
    [staged(subprocess.run(["nft", order]).returncode == 0, "nft failed") for order in orders]


def cut_off(service):
    nft("add table ip t", "add chain ip t c {type filter hook input priority 0;}", f"add rule ip t c tcp dport {service.port} drop")


def reconnect():
    nft("delete table ip t")
