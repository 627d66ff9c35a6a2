# The admin token ran code on every node

**Found by** an independent test of deploys, on real processes.

**How it showed.** A folder with only `admin.token` and `ca.pem`, which is what Prometheus is given, deployed a jar that read its node's key. Even a refused jar's `define` ran.

**Cause.** The routes of deploys had the same guard as `/metrics`.

**Fix.** The admin port checks a client's certificate if one is shown. An upload, a deploy and a rollback get 403 without one (`TokenGuard`). Only `deploy` shows the folder's, so an expired `identity.pem` stops no other command.

**Tests.** `SecurityIT.theTokenAloneHasNoJarLoaded`.

**Cost.** A machine that deploys needs a folder of `holdfast certs`. A node of 2d95dd09 takes the token alone until it is upgraded. A proxy that ends TLS before the admin port cannot carry a deploy.

**Not taken.** A second token. Every running cluster would have had to be given one before its next deploy, and it is worth as much as a key, since code can read the key.
