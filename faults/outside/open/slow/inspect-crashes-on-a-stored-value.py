"""An object has stored a value that Holdfast accepts: a map whose key is cut in a surrogate pair or is long, or a number of many digits.
`inspect --state` must show the object.

Promised: `inspect TYPE/ID --state` "shows an object's saved cells, maps, timers, calls and messages". Promised: "Whatever value is accepted
reads back the same on any node,
even half a surrogate pair." The control stores short and whole ones.
"""

from staging.releases import CONTROL
from staging.rig import Rig, holdfast, verdict
from staging.versions import jar, saved

app = jar(r"""record Profile(Map<String, Long> tags, BigDecimal balance) {}
  static final class User { final String id; final Cell<Profile> profile;
    User(Context self) { id = self.id(); profile = self.cell("profile", Profile.class); }
    Reply fill(Request r) {
      String tag = id.equals("cut") ? "ok \ud83d\ude00".substring(0, 4) : id.equals("long") ? "t".repeat(60_000) : "ok";
      profile.set(new Profile(Map.of(tag, 1L), new BigDecimal("1.0001").pow(id.equals("digits") ? 365 : 1))); return Reply.noContent(); } }
  public void define(Definition app) { app.type("user", User::new).post("/users/{id}", User::fill); }""")
with Rig(app, 20000, "--shards", 1) as c:
    broken = []
    for id in ["plain"] if CONTROL else ["cut", "long", "digits"]:
        saved(c, "/users/" + id)
        code, said = holdfast("inspect", "user/" + id, "--state", "--json", *c.admin())
        if code != 0 or "profile" not in said:
            broken.append(f"FAILED: inspect user/{id} exits with {code}: {said.splitlines()[0][:150]}")
    verdict(broken)
