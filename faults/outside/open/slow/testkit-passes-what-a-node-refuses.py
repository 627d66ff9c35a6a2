"""The same four requests go to the testkit and to a cluster: a body of 2 MiB, a call whose answer has 2 MiB, a HEAD, and a reply that is deferred for 65 s.

Promised: "Requests and sockets go through the real routes". Both must give the same answers.
The control has a body and an answer of 1 kB, a GET, and a wait of 5 s.
"""

from staging.authors import CONTROL, IMPORTS, in_testkit, jar_of, service
from staging.rig import Rig, verdict

SIZE, METHOD, WAIT = (1000, "GET", 5) if CONTROL else (2 << 20, "HEAD", 65)
jar = jar_of(
    "Shop",
    {
        "Shop.java": IMPORTS
        + """
public class Shop implements Application {
  static class Order { final Context self; final Cell<String> end; final HttpCaller<Long> invoices;
    Order(Context self) { this.self = self; end = self.cell("end", String.class);
      invoices = self.httpCaller("fetched", "bank", Long.class, (_, result) -> end.set(result instanceof CallResult.Answered ? "answered" : "unanswered")); } }
  public void define(Definition app) {
    app.destination(Destination.at("bank", URI.create(app.setting("bank").orElse("http://127.0.0.1:26490"))));
    app.type("order", Order::new).post("/orders/{id}/scan", (_, request) -> Reply.ok(request.bytes().length))
       .post("/orders/{id}/invoice", (it, _) -> { it.invoices.start(CallRequest.post("/invoice").withDeadline(Duration.ofSeconds(3)), 0L);
           return Reply.noContent(); })
       .post("/orders/{id}/wait", (it, _) -> it.self.defer(Duration.ofSeconds(%d), Reply.empty(202)))
       .get("/orders/{id}", (it, _) -> Reply.text("text/plain", it.end.get().orElse("unanswered"))); } }"""
        % WAIT
    },
)
tested = in_testkit(
    jar,
    "Shop",
    {
        "body": f'return cluster.post("/orders/a/scan", new byte[{SIZE}]).status();',
        "answer": (
            f'cluster.service("bank").answer(_ -> "x".repeat({SIZE})); cluster.post("/orders/a/invoice", ""); '
            f'cluster.advance(Duration.ofSeconds(15)); return cluster.get("/orders/a").body();'
        ),
        "method": f'return cluster.start("{METHOD}", "/orders/a", "").await().status();',
        "wait": 'return cluster.post("/orders/a/wait", "").status();',
    },
)
with Rig(jar, 26400, "--set", "bank=" + service(26490, lambda *_: (200, "x" * SIZE))) as rig:
    rig.ask("n1", "POST", "/orders/a/invoice")
    real = {
        "body": rig.ask("n1", "POST", "/orders/a/scan", bytes(SIZE))[0] or 413,
        "method": rig.ask("n1", METHOD, "/orders/a")[0],
        "wait": rig.ask("n1", "POST", "/orders/a/wait", timeout=90)[0],
        "answer": rig.get("/orders/a").decode(),
    }
print("the testkit:", tested, "\na cluster:", real)


def warns(name):
    return name in ("body", "answer") and not CONTROL and tested[name].startswith("the test fails")


verdict(
    [
        f"{name.upper()}: the testkit gives '{tested[name]}', and a cluster '{real[name]}'"
        for name in real
        if tested[name] != str(real[name]) and not warns(name)
    ]
)
