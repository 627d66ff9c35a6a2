"""A service refuses calls with a `Retry-After` that is a date 20 s ahead. No call may be repeated before then, in whichever of HTTP's three forms the date is.

Promised: "A refused call is not repeated before its `Retry-After`". RFC 9110, section 5.6.7, has a recipient accept all three forms.
The control sends only the preferred one.
"""

import time

from staging.errands import CONTROL, Service, ends, errands, response, start
from staging.rig import Rig, staged, verdict, within

WAIT, FORMS = 20, {"preferred": "%a, %d %b %Y %H:%M:%S GMT", "rfc850": "%A, %d-%b-%y %H:%M:%S GMT", "asctime": "%a %b %e %H:%M:%S %Y"}
reopens = {}


def rule(attempt):
    form = attempt.path.split("/")[1]
    at = reopens.setdefault(form, int(time.time()) + WAIT)
    if time.time() >= at - 0.5:
        return response(200)
    return response(429, b"{}", "Retry-After: " + time.strftime(FORMS["preferred" if CONTROL else form], time.gmtime(at)))


service = Service(25390, rule)
with Rig(errands(), 25300, "--set", "service=" + service.url) as rig:
    staged(rig.whole(), "the cluster did not settle")
    for form in FORMS:
        start(rig, form, "call")
    staged(within(60, lambda: all(ends(rig, form) for form in FORMS), 1), "not every call ended")
early = {form: sum(it.path == f"/{form}/call" for it in service.attempts) - 2 for form in FORMS}
print("repeats before the date:", early)
verdict([f"EARLY: a call was repeated {count} times before a Retry-After in the {form} form" for form, count in early.items() if count > 1])
