# A node could not restart, for a jar that it would not run

**Found by** an independent test of deploys, on real processes.

**How it showed.** A deployed jar took a list of keys, and the secret then got two. A killed node exited with the error of its `--app`, which took one.

**Cause.** A node loaded `--app` before it asked which jar to run.

**Fix.** It chooses first, and loads only that. A secret that the present jar has refused is offered to the next.

**Tests.** `DeployOrdersIT.aNodeLoadsOnlyTheJarThatItWillRun`.

**Cost.** A jar's own errors, such as a missing authenticator, now show only once the coordinator answers. So `AnonymousClientsIT` has a coordinator, and holds the peer port in place of the admin port. `NodeServerIT` frees a node's ports before it tries an empty jar.
