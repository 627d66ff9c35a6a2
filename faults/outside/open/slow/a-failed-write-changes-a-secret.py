#!/usr/bin/env python3
"""A failed command leaves a secret's file empty for a while. Tickets that were signed meanwhile must be good afterwards."""
import time

from staging.lib import scratch
from staging.rig import Rig, verdict
from staging.versions import jar, read, saved

APPLICATION = """
public void define(Definition app) {
  String signature = Integer.toHexString(app.setting("key").orElseThrow().hashCode());
  app.type("ticket", self -> self.cell("signature", String.class))
      .post("/tickets/{id}", (it, _) -> { it.set(signature); return Reply.ok(1); })
      .get("/tickets/{id}", (it, _) -> Reply.ok(it.get().orElseThrow().equals(signature)));
}
"""
key = scratch() / "key"
key.write_text("the key")
with Rig(jar(APPLICATION), 21500, "--secret", f"key={key}") as rig:
    key.write_text("")
    time.sleep(15)
    for i in range(20):
        saved(rig, f"/tickets/t{i}")
    key.write_text("the key")
    time.sleep(5)
    void = sum(read(rig, f"/tickets/t{i}") != (200, True) for i in range(20))
verdict([f"VOID: {void} of 20 confirmed tickets"] * (void > 0))
