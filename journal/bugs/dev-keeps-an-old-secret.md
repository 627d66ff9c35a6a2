# `dev` ignored a replaced secret

**Found by** an independent test as a new user. The old value stayed until the next build.

**Cause.** Only `node` started a watcher.

**Fix.** Both commands call `ApplicationSettings.watchSecrets`.

**Cost.** None.

**Test.** `DevIT`.
