"""An application looks up its own jar's services in `define`, with `ServiceLoader.load(type)`, as many libraries do when they are first
used. It must find them, as it does in the testkit.

Promised: "`TestCluster` runs the real engine". The guide: "shade your libraries into it".
In the control the same line runs in the handler.
"""

from staging.authors import CONTROL, IMPORTS, in_testkit, jar_of
from staging.rig import Rig, staged, verdict

LOOK = "taxes = ServiceLoader.load(Tax.class).stream().map(it -> it.get()).toList();"
jar = jar_of(
    "Shop",
    {
        "Shop.java": IMPORTS
        + """
public class Shop implements Application {
  public interface Tax { long on(long cents); }
  public static class Vat implements Tax { public long on(long cents) { return cents / 5; } }
  List<Tax> taxes;
  public void define(Definition app) { %s
    app.type("order", self -> self.cell("cents", Long.class)).post("/orders/{id}", (cents, _) -> { %s
      cents.set(1000 + taxes.stream().mapToLong(it -> it.on(1000)).sum()); return Reply.ok(cents.get().orElseThrow()); }); } }"""
        % (("", LOOK) if CONTROL else (LOOK, ""))
    },
    {"META-INF/services/Shop$Tax": "Shop$Vat"},
)
tested = in_testkit(jar, "Shop", {"price": 'return cluster.post("/orders/a", "").body();'})["price"]
staged(tested == "1200", "the testkit says " + tested)
with Rig(jar, 26200) as rig:
    got = rig.ask("n1", "POST", "/orders/a")
print(f"the price is {tested} in the testkit, and a cluster answers {got}")
verdict([] if got == (200, 1200) else [f"SERVICES NOT FOUND: a cluster answers {got} where the testkit answers 1200"])
