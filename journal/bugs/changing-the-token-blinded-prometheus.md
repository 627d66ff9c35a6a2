# Changing the admin token as documented blinded Prometheus

**Found by** an independent test that took Holdfast into production by its documents.

**How it showed.** Every scrape failed while the file had two lines.

**Cause.** Prometheus sends its whole file as one token, and refuses a line break before it connects. So no node could have helped.

**Fix.** The procedure was wrong. It now gives Prometheus one line, replaced at the step at which nodes take both.

**Tests.** None in the repository. The procedure was run against Prometheus.
