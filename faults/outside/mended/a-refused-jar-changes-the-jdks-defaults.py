#!/usr/bin/env python3
"""A jar that is refused must change nothing.

The jar b sets the default time zone and locale as it declares itself, and is refused since it adds a type.
The jar that serves on must then write a day and an amount as it did before. In the control, b sets nothing.
See journal/bugs/a-refused-jar-changes-the-jdks-defaults.md.
"""
from staging.rig import staged, verdict
from staging.shops import CONTROL, Shops, shop

SEE = 'note = LocalDate.ofInstant(Instant.parse("2027-03-01T20:00:00Z"), ZoneId.systemDefault()) + " %,.2f".formatted(1234.5);'
SET = 'TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); Locale.setDefault(Locale.GERMANY);'
b = shop("b", SEE=SEE, DEFINE=("" if CONTROL else SET) + 'app.type("drawer", Till::new).get("/drawers/{id}", Till::see);')
with Shops(shop("a", SEE=SEE)) as rig:
    staged(rig.whole(), "the cluster is not whole")
    before = rig.answers("note")
    staged(rig.deploy(b) == 1 and rig.answers() == {"a": 48}, "b was not refused")
    after = rig.answers("note")
verdict([] if after == before else [f"CHANGED: the tills said {before}, and after the refusal {after}"])
