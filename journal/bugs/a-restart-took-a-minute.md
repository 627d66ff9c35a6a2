# A restart on a crowded machine took over a minute

**Open, and not traced.** It was seen once.

**Found by** `NotebooksIT` at e082ad6f, in the first minute of a whole run of the tests. A killed node was ready after 63 s, where 60 are allowed. It logged nothing for the first 50.
The 58 other restarts of that run logged their first line after 3 to 24 s.

**What is known.** The checkpoints in the JDK were new in that build. Up to its first line, a start took 9.9 s of CPU, against 6.5 at 965d927b. That does not explain 50 s.

**What was done.** A node now logs how long its JVM took before it loads the application, so the next such run will show on which side the time went.

**Test.** None shows that run's cause. `faults/outside/open/a-minute-is-not-enough.py` has a restart on a crowded core outlast its minute.
