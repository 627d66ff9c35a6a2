# A deploy runs a shutdown hook beside the jar that serves

Fixed. An independent test of deploys found it by reading `ProcessWide`, and showed it on real nodes. 2d95dd09 does not have it.

**Promise.** A jar that is refused changes nothing (P205), and a deploy fails no request (P242).

**How it shows.** A jar writes a file for its process as it declares itself, and has a shutdown hook delete it. After a deploy that is refused,
all tills of the first node answer 500. After a sound deploy, which exits with 0, all 48 do, on every node.

**Cause.** `ProcessWide.addShutdownHook` runs a hook when its load ends. Hooks are written for the end of the process, and clear away what all loads share.
The old load ends only once the trial is over, so the trial cannot see the harm. The Javadoc of `Application` now says when hooks run, but a jar that worked at 2d95dd09 breaks,
and its libraries add hooks that its author never sees.

**A way to mend it.** Keep a hook for the end of the process, or drop it with its load. `close` is the way to end a load.

**Fix.** A hook is dropped with its load, and not run. So only the serving load's run as the process ends. `ProcessWideTest` shows it.

**Test.** `faults/outside/mended/a-deploy-runs-a-jars-shutdown-hook.py`.
