# A few long queries kept breaking everybody's calls

**How it showed.** In an independent test of the guards, a visitor sent 20 texts of 15 kB, which a handler passed on in queries to nginx over HTTP/2. From then on, 118 of 120 other calls were cut off, up to 17 times each.

**Cause.** nginx answers an oversized field by closing the connection, and each repeat went on the shared one again.

**Fix.** A call gets a connection of its own if its target or its headers are over 2 KiB, and longer than any that the service has answered with success (`SoloCalls`).
For other causes, so does a call under which two connections have broken. A pool has 32 such connections. Beyond them a long call backs off, and a mere suspect shares, since an outage makes suspects of all calls.

**What else was considered.** A bound on the target in the turn would break programs whose services take more, and would not help those whose services take less.

**Cost.** A handshake for each such attempt. A bad call that is not long still breaks two shared connections of each pool, and more while the 32 are in use.

**Test.** `SoloCallsTest`.
