# Another site acted as a signed-in user

**Fixed.** With an authenticator, a call or a watch from a foreign origin gets 403 if the browser has added credentials to it.

**How it showed.** A page on another port of the same host wrote and watched with the visitor's cookie, even with `SameSite=Strict`.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A WebSocket and a plain POST need no leave from CORS, and nothing looked at `Origin`.

**Fix.** `Origins` believes `Sec-Fetch-Site` where the browser sends it, and otherwise compares `Origin` with `Host`. Credentials are a cookie, or any
`Authorization` but `Bearer`. Assets are not checked, since they are served to anybody.

**Test.** `GatewayTest.anotherSitesPageCannotActAsItsVisitor`, and the two tests after it.

**Cost.** A page of another origin whose requests carry any cookie needs `--allow-origin`, as the refusal says. So may a watch behind a proxy that
changes `Host`.

**Review.** The outside script passes. We read it for `Origin: null`, a same-site origin and a plain page under the name of an encrypted port. Each counts as foreign.

A second review took the fix out, and saw its test fail. In Chromium, another port's page posted by `fetch`, a beacon, a form, a redirect, a link's ping, a worker, a sandboxed frame
and a policy's report, all but the last also with no referrer. None ran as the visitor. A `<script>` still makes a read in the visitor's name, but the browser hid its answer.
