"""A new jar turns a kind of call whose answer is Void into an httpCaller of the same name, while one such call is open. It must be refused,
or finish that call.

Promised: "Work under way is finished by the next jar." Promised: `check-app` says whether the nodes would refuse a jar. Promised: a call's
"answer is handled exactly once".
The control's new jar keeps the kind as it was.
"""

from staging.releases import CONTROL
from staging.rig import Provider, Rig, holdfast, verdict, within
from staging.versions import jar, must_run, read, restart_on, saved

SOURCE = """record Note(String op) {}
  static final class Order { final Counter sent, fired; final Timers timers; final Runnable send;
    Order(Context self) { sent = self.counter("sent"); fired = self.counter("fired"); timers = self.timers("t", _ -> fired.next());
        var note = new Note(self.id()); /*KIND*/ }
    Reply place(Request r) { send.run(); return Reply.noContent(); }
    Reply remind(Request r) { timers.set("reminder", Duration.ofSeconds(1)); return Reply.noContent(); } }
  public void define(Definition app) {
    app.destination(Destination.at("mail", URI.create(app.setting("provider").orElse("http://127.0.0.1:1"))));
    app.type("order", Order::new).post("/orders/{id}", Order::place).post("/orders/{id}/remind", Order::remind).get("/orders/{id}", (o, _) ->
        Reply.ok(List.of(o.sent.get(), o.fired.get()))); }"""
PLAIN = 'var calls = self.calls("mailed", "mail", Note.class, Void.class, (_, _) -> sent.next()); send = () -> calls.post("/mail", note);'
HTTP = (
    'var calls = self.httpCaller("mailed", "mail", Note.class, (_, _) -> sent.next()); send = () -> '
    'calls.start(CallRequest.post("/mail").withJson(note), note);'
)
first, second, service = jar(SOURCE, KIND=PLAIN), jar(SOURCE, KIND=PLAIN if CONTROL else HTTP), Provider(20900)
with Rig(first, 20000, "--shards", 3, provider=service) as c:
    service.down = True
    saved(c, "/orders/a")
    code, said = holdfast("check-app", second, *c.admin())
    print("check-app:", said)
    if code == 1 and not restart_on(c, second):
        verdict([])
    must_run(c, second)
    service.down = False
    before = len(service.calls)
    saved(c, "/orders/a/remind")
    done = within(30, lambda: read(c, "/orders/a") == (200, [1, 1]), 1)
    print("answers handled, and timers fired:", read(c, "/orders/a")[1])
    print(holdfast("parked", *c.admin())[1])
    verdict(
        [
            f"STUCK: the service has answered the call {len(service.calls) - before} times in 30 s, its handler has not run, and the object's next timer waits"
        ]
        * (not done)
    )
