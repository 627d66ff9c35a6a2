"""An author marks records with Jackson's annotations, as the Javadoc says, and relocates Jackson in the jar, as the guide says. The tests
run before the relocation, and pass.

Promised: "No JSON is sent or read that would change a value." Calls: a record is its components "unless Jackson's annotations say otherwise".
The jar here has what maven-shade-plugin makes: the same annotations in another package. A node may heed them or refuse the jar, or the guide may except them.
In the control they keep their package.
"""

import json
import re

from staging.authors import CONTROL, IMPORTS, jar_of, service
from staging.rig import Refusal, Rig, staged, verdict, within

advice = [it for it in open("docs/guide.md").read().split("\n\n") if re.search("(?i)relocat", it)]
if not CONTROL and not any("Jackson" in it and "annotation" not in it for it in advice):
    verdict([])
PACKAGE = "com.fasterxml.jackson.annotation" if CONTROL else "shop.shaded.jackson.annotation"
KEPT = "@java.lang.annotation.Retention(java.lang.annotation.RetentionPolicy.RUNTIME)"
moved = (
    {}
    if CONTROL
    else {
        f"{name}.java": f"package {PACKAGE}; {KEPT} @JacksonAnnotation public @interface {name} {{ {members} }}"
        for name, members in {
            "JacksonAnnotation": "",
            "JsonProperty": 'String value() default "";',
            "JsonIgnore": "boolean value() default true;",
        }.items()
    }
)
jar = jar_of(
    "Shop",
    {
        **moved,
        "Shop.java": IMPORTS
        + f"import {PACKAGE}.*;"
        + """
public class Shop implements Application {
  record Order(@JsonProperty("payment_method") String card) {}
  record Receipt(String card, @JsonIgnore String internalNote) {}
  record Charge(@JsonProperty("amount_cents") long cents) {}
  public void define(Definition app) {
    app.destination(Destination.at("bank", URI.create(app.setting("bank").orElseThrow())));
    app.type("order", self -> self.calls("charged", "bank", Charge.class, Void.class, (_, _) -> {}))
       .post("/orders/{id}", Order.class, (charges, order) -> { charges.post("/charges", new Charge(500)); return Reply.ok(new Receipt(order.card(),
           "private")); }); } }""",
    },
)
charges = []
bank = service(26190, lambda _, body: (charges.append(json.loads(body)), (200, {}))[1])
try:
    with Rig(jar, 26100, "--set", "bank=" + bank, may_refuse=True) as rig:
        got = rig.ask("n1", "POST", "/orders/a", {"payment_method": "pm_1"})
        within(10, lambda: charges)
except Refusal as refusal:
    staged(re.search("(?i)jackson|annotation", str(refusal)), refusal)
    verdict([])
print("the buyer got", got, "and the bank", charges)
broken = []
if got[0] == 200 and got[1].get("card") != "pm_1":
    broken.append(f"FIELD DROPPED: payment_method was pm_1, and was read as {got[1].get('card')}")
if got[0] == 200 and "internalNote" in got[1]:
    broken.append("HIDDEN FIELD SENT: the reply has a component that is marked @JsonIgnore")
if charges and charges[0] != {"amount_cents": 500}:
    broken.append(f"WRONG CALL: the bank got {charges[0]}")
verdict(broken)
