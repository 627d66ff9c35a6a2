"""A test lets a year pass over a monthly renewal. Each renewal makes a call with a deadline of five minutes, whose first two attempts get 503.

TestCluster.advance: "timers fire, and calls and messages travel". On a cluster every call is answered within a second or two.
Promised: "No attempt begins after a call's deadline."
In the control the test lives through the first seconds after each renewal, and leaps only between them.
"""

import collections
import json

from staging.authors import CONTROL, IMPORTS, in_testkit, jar_of, service
from staging.rig import Rig, staged, verdict, within

jar = jar_of(
    "Club",
    {
        "Club.java": IMPORTS
        + """
public class Club implements Application {
  static class Member { final Context self; final Counter n, month; final Cell<Long> period; final OrderedMap<Long, String> diary;
      final Timers renewal; final HttpCaller<Long> charges;
    Member(Context self) { this.self = self; n = self.counter("n"); month = self.counter("month"); period = self.cell("period", Long.class);
        diary = self.map("diary", Long.class, String.class);
      renewal = self.timers("renewal", _ -> renew());
      charges = self.httpCaller("charged", "bank", Long.class, (_, result) -> note(result instanceof CallResult.Answered ? "paid" : "expired")); }
    void note(String what) { diary.put(n.next(), what); }
    void plan() { renewal.set("next", Duration.ofSeconds(period.get().orElseThrow()), List.of()); }
    void renew() {
      charges.start(CallRequest.post("/charges/" + self.now().toEpochMilli()).withDeadline(Duration.ofMinutes(5)), 0L);
      if (month.get() < 12) plan(); } }
  public void define(Definition app) {
    app.destination(Destination.at("bank", URI.create(app.setting("bank").orElse("http://127.0.0.1:26390"))));
    app.type("member", Member::new).post("/members/{id}", (it, request) -> { it.period.set(request.query("seconds", 1, 1, 1 << 30)); it.plan();
        return Reply.noContent(); })
       .get("/members/{id}", (it, _) -> Reply.ok(it.diary.first(99).stream().map(Map.Entry::getValue).toList())); } }"""
    },
)
YEAR = (
    "for (int i = 0; i < 12; i++) { cluster.advance(Duration.ofDays(30).minusSeconds(i == 0 ? 5 : 15)); cluster.advance(Duration.ofSeconds(15)); }"
    if CONTROL
    else "cluster.advance(Duration.ofDays(365));"
)
told = in_testkit(
    jar,
    "Club",
    {
        "year": """
  var attempts = new HashMap<String, Integer>(); long[] latest = {0};
  cluster.service("bank").answer(call -> {
    latest[0] = Math.max(latest[0], cluster.now().toEpochMilli() - Long.parseLong(call.path().substring(9)));
    return new Service.Response(attempts.merge(call.path(), 1, Integer::sum) <= 2 ? 503 : 200, "{}"); });
  cluster.post("/members/a?seconds=2592000", ""); %s
  return "[" + latest[0] / 1000 + "," + cluster.get("/members/a").body() + "]";"""
        % YEAR
    },
)["year"]
latest, tested = json.loads(staged(told.startswith("[") and told, told))
attempts = collections.Counter()
bank = service(26390, lambda path, _: (attempts.update([path]), (503 if attempts[path] <= 2 else 200, {}))[1])
with Rig(jar, 26300, "--set", "bank=" + bank) as rig:
    rig.ask("n1", "POST", "/members/a?seconds=2")
    real = within(60, lambda: len(diary := rig.get("/members/a")) >= 12 and diary)
staged(real == ["paid"] * 12, f"the cluster's diary is {real}")
count = dict(collections.Counter(tested))
print(f"a cluster has 12 renewals paid; the testkit has {count}, and its latest attempt came {latest} s after its call was made")
verdict(
    [f"WRONG STORY: the testkit has {count} where a cluster has 12 paid"] * (tested != real)
    + [f"PAST THE DEADLINE: an attempt came after {latest} s, of 300 allowed"] * (latest > 301)
)
