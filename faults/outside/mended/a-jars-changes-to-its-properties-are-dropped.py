#!/usr/bin/env python3
"""A jar that changes the system properties through a view of their table, or through the table it installed, must read its changes back.

No deploy is needed, and 2d95dd09 passes. With --control, it makes the same changes by the table's own methods.
"""
import sys

from staging.rig import Rig, verdict
from staging.versions import jar

APPLICATION = """
static final class Show {
  Show(Context self) {}
  Reply read(Request r) { return Reply.ok(System.getProperty("fee") + " " + System.getProperty("sale") + " " + System.getProperty("tax")); }
}
public void define(Definition app) {
  var table = new Properties();
  table.putAll(System.getProperties());
  table.putAll(Map.of("fee", "0", "sale", "on"));
  System.setProperties(table);
  /*CHANGES*/
  app.type("show", Show::new).get("/shows/{id}", Show::read);
}
"""
BY_VIEWS = """
for (var it : System.getProperties().entrySet()) if (it.getKey().equals("fee")) it.setValue("5");
System.getProperties().keySet().removeIf("sale"::equals);
table.setProperty("tax", "19");
"""
DIRECTLY = 'var it = System.getProperties(); it.put("fee", "5"); it.remove("sale"); it.put("tax", "19");'

with Rig(jar(APPLICATION, CHANGES=DIRECTLY if "--control" in sys.argv else BY_VIEWS), 21000) as rig:
    answer = rig.get("/shows/a")
verdict([f"DROPPED: it reads {answer!r}"] * (answer != "5 null 19"))
