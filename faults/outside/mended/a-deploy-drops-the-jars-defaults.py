#!/usr/bin/env python3
"""A jar must answer the same after it was deployed as after a start, and a refused jar must change nothing.

It sets its time zone and a property unless they are set already, and its locale for formats. With --control it sets all three
whatever they are, and the locale for everything. With --refused the second jar is refused.
"""
import sys
import time

from staging.rig import Rig, holdfast, staged, verdict
from staging.versions import jar

APPLICATION = """
static final class Show {
  Show(Context self) {}
  Reply read(Request r) {
    String doors = Instant.parse("2030-01-01T18:00:00Z").atZone(ZoneId.systemDefault()).toLocalDateTime().toString();
    return Reply.ok(String.format("doors %s, fee %s, price %.2f", doors, System.getProperty("fee", "0"), 12.5));
  }
}
public void define(Definition app) {
  /*DEFAULTS*/
  /*MORE*/
  app.type("show", Show::new).get("/shows/{id}", Show::read);
}
"""
IF_UNSET = """
if (!TimeZone.getDefault().getID().equals("Asia/Tokyo")) TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
if (!System.getProperties().containsKey("fee")) System.setProperty("fee", "5");
Locale.setDefault(Locale.Category.FORMAT, Locale.GERMANY);
"""
ALWAYS = 'TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo")); System.setProperty("fee", "5"); Locale.setDefault(Locale.GERMANY);'
DEFAULTS, IS_REFUSED = ALWAYS if "--control" in sys.argv else IF_UNSET, "--refused" in sys.argv


def answers() -> set[str]:
    return {rig.get(f"/shows/s{it}") for it in range(30)}


with Rig(jar(APPLICATION, DEFAULTS=DEFAULTS), 21000, "--coordinators", 3) as rig:
    before = answers()
    staged(before == {"doors 2030-01-02T03:00, fee 5, price 12,50"}, f"the first jar answers {before}")
    more = 'app.type("other", Show::new);' if IS_REFUSED else "int second = 2;"
    code, said = holdfast("deploy", jar(APPLICATION, DEFAULTS=DEFAULTS, MORE=more), *rig.admin())
    staged(code == int(IS_REFUSED), said)
    time.sleep(3)
    after = answers()
verdict([f"CHANGED: shows answered {before}, and now {after}"] * (after != before))
