"""The checkout example sells an order for 50 euros, and the shop gives one euro back. The provider's event for that is `charge.refunded`
too, with `refunded` false.

Promised: "The examples do what they say." The order must not be shown as REFUNDED. And a signed event for a charge of another system, whose
`order` is no id, must not get 500, which a provider repeats for days.
In the control all the money is given back, and the other charge has no `order`.
"""

import collections
import hmac
import json
import time
from pathlib import Path

from staging.authors import CONTROL, jar_of, service, write
from staging.lib import scratch
from staging.rig import Rig, staged, verdict

sources = {path.name: path.read_text() for path in Path("examples/checkout/src/main/java").rglob("*.java")}
jar, secrets = jar_of("dev.holdfast.checkout.Checkout", sources), scratch()
write(secrets, {"api-key": "key", "webhook-secret": "secret"})
busy = collections.Counter()


def provider(path, _):
    busy[path] += 1  # The first attempt of each call is told that its key is still in use.
    return (409, {}) if busy[path] == 1 else (200, {"id": "pi_1"})


def refund(intent, metadata, cents):
    body = json.dumps(
        {
            "type": "charge.refunded",
            "data": {
                "object": {
                    "payment_intent": intent,
                    "amount": 5000,
                    "amount_refunded": cents,
                    "refunded": cents == 5000,
                    "metadata": metadata,
                }
            },
        }
    )
    now = int(time.time())
    signature = hmac.new(b"secret", f"{now}.{body}".encode(), "sha256").hexdigest()
    return rig.ask("n1", "POST", "/webhooks/provider", body, {"Stripe-Signature": f"t={now},v1={signature}"})[0]


with Rig(jar, 26700, "--set", "provider=" + service(26790, provider), "--set", f"secrets={secrets}") as rig:
    paid = rig.ask("n1", "POST", "/orders/a/payment", {"cents": 5000, "card": "pm_1"})
    staged(paid == (200, {"state": "PAID"}), paid)
    cents = 5000 if CONTROL else 100
    staged(refund("pi_1", {"order": "a"}, cents) // 100 == 2, "the event was refused")
    foreign = refund("pi_2", {} if CONTROL else {"order": "#1001"}, 5000)
    time.sleep(2)
    state = rig.get("/orders/a")["state"]
print(f"after {cents} of 5000 cents were given back the order is {state}; the other system's event got {foreign}")
verdict(
    [f"WRONG STATE: {state} after a refund of {cents} of 5000 cents"] * ((state == "REFUNDED") != CONTROL)
    + [f"EVENT FAILS: a well signed event gets {foreign}"] * (foreign >= 500)
)
