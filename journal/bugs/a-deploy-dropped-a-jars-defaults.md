# A deploy dropped a jar's time zone and properties

**Fixed.** A load reads of the JDK's defaults what it would if it were the only one.

**Found by** an independent test of deploys, on real processes.

**How it showed.** A jar set its time zone and a property only if they differed. After a deploy, its doors opened at 18:00 and not at 03:00, and its fee was 0. A refused jar changed one node's locale for formats.

**Cause.** Only `System.getProperty` was [each load's own](the-jdk-kept-what-a-load-registered.md). The new load saw the old one's values, set nothing, and lost them when that ended. A locale's categories were not kept at all.

**Fix.** The getters of every default have stand-ins too, as have `Integer.getInteger` and its like (`Defaults`). The three locales are one value.

**Cost.** Once any load has set a default, the application's own calls of its getter walk the stack to their caller. We did not measure that.

**Limit.** The JDK's own code sees the latest load's properties, so a jar that decides by what the JDK does whether to set one still loses it. `JdkDefaultsTest.andWithItsOwnProperties` is expected to fail. Its zone and locale are [no longer so](a-jar-inherited-its-forerunners-locale.md).

**Tests.** `ProcessWideTest.aLoadThatSetsDefaultsOnlyIfTheyDiffer…`, and [the script](../../faults/outside/mended/a-deploy-drops-the-jars-defaults.py).
