# The JDK kept what a load had registered

**Found by** an independent test of other projects' reported trouble, on real processes.

**How it showed.** With a JDBC driver, every load stayed in memory, and the fourth deploy killed a node. After a deploy `DriverManager` did not find the jar's driver. A security provider broke at the third deploy.
A native library could not be loaded twice, so its deploy went back, and the old jar then failed in the same way.

**Cause.** The JDK has one of each for the whole process, and nobody told it that a load had ended.

**Fix.** Each load has its own, and takes them with it (`Holdings`). The rewriter sends the application's calls to `ProcessWide`.

| kind | how |
|---|---|
| JDBC drivers | Each load registers those that its jars name. A class that is defined in that load deregisters them, since `DriverManager` goes by its caller. |
| security providers | One stand-in for each name asks the provider of the calling thread's load (`SharedProvider`). |
| native libraries | A later load opens a copy of the file. |
| system properties | Each load reads its own, or else what the process began with. The JDK reads the latest load's (`SharedProperties`). |
| MBeans, the defaults of `java.net` and of TLS, the handler of uncaught exceptions | The latest load's is shown, and an earlier one's again if that is discarded (`Place`). |
| shutdown hooks, handlers of `java.util.logging` | They are removed. |
| a port, a file's lock, a factory of URL handlers | The jar is refused if `define` meets it, with the word that it needs restarts. |

[The way back](../one-record-of-jars.md#the-way-back) is the load that was serving. A deploy is refused while two earlier loads stay in memory and five eighths of the heap are live.

**Tests.** `ProcessWideTest`, `ReloaderTest.theWayBackIsTheLoadThatWasServing`.

**Not taken.** Removing a provider when its load ends: the next load has by then seen it, and added none. Replacing it as the next is loaded: the serving load would get keys of the candidate's classes, and the JDK's list would lack the name for a moment.
Refusing every jar with a native library: reloads for a secret or a stop would still have failed.

**Cost.** A jar's drivers are initialized at each load, used or not. `Security.getProvider` walks one frame of the stack.

**Properties and TLS came later,** with static methods that are called by reflection or by method reference, as in `map.forEach(System::setProperty)`.
Only putting the old value back would not do: a library that sets a property if it is missing would rely on the last load's, and lose it when that ends.

**The table and security properties came last.** `System.getProperties()` gives each load a table of its own, whose texts are passed on to the JDK's (`OwnProperties`). Other objects stay in it, so they keep no load in memory.
The first version dropped what was changed through the table's views, or in a table that had been given to `setProperties`. An independent test of the fix found that, and `aLoadKeepsWhatItChangesThroughViews…` shows it. The JDK sees a change to such a given table only once the load has read a property.
The JDK cannot remove a security property, so one that a load added is left as an empty text, which no load sees (`SecurityProperties`).

**Still open.** A load is not seen to reach an instance's method by reflection, or to use a class loader of its own. `ProcessWideTest.soDoesOneThatAClassOfItsOwnLoaderSet` is expected to fail.
While a jar is checked, the JDK already follows its properties, though [not its zone or locale](a-jar-inherited-its-forerunners-locale.md).
A native library that another one needs is opened once, by the system's linker, so its state is shared.
