#!/usr/bin/env python3
"""An authenticator that locks an account after five wrong passwords, and throws for each, must keep it locked.

See journal/bugs/a-throw-admitted-revoked-tokens.md. With --control, it refuses without a throw.
"""
import sys

from staging.rig import Rig, staged, verdict
from staging.versions import jar

APPLICATION = """
final Set<String> usedTickets = new HashSet<>();
int failures;
synchronized Optional<String> check(String given) {
  if (given.startsWith("ticket")) return Optional.of("bob").filter(_ -> usedTickets.add(given));
  if (failures >= 5) return Optional.empty();
  if (given.equals("right")) return Optional.of("alice");
  failures++;
  /*REFUSE*/
}
public void define(Definition app) {
  app.type("thing", _ -> new Object()).get("/things/{id}", (_, _) -> Reply.ok(1));
  app.authenticator(knock -> knock.header("Authorization").flatMap(this::check));
}
"""
REFUSE = "return Optional.empty();" if "--control" in sys.argv else 'throw new SecurityException("wrong password");'


def status_with(token: str) -> int:
    return int(rig.ask("n1", "GET", "/things/a", headers={"Authorization": token})[0])


with Rig(jar(APPLICATION, REFUSE=REFUSE), 21000) as rig:
    staged(rig.whole() and [status_with(it) for it in ("right", "ticket1", "ticket1")] == [200, 200, 401], "it does not work at all")
    guesses = [status_with(f"guess{it}") for it in range(20)]
    right, ticket = status_with("right"), status_with("ticket1")
print(f"the guesses got {guesses}, then the right password {right}, and the used ticket {ticket}")
verdict(["ADMITTED: the 21st guess"] * (right == 200) + ["ADMITTED: a ticket that had been used"] * (ticket == 200))
