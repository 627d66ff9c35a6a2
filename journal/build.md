# One command on a fresh machine

**Problem.** The code is Java 25, but many machines start Maven on 17. `./holdfast cluster`, `./holdfast test` and plain
`mvn verify` must all work there, and fault tools start `./holdfast` many times, sometimes at once.

**The JDK.** The toolchains plugin finds a JDK 25, and the compiler and the tests run on it as processes of their own.
Spotless runs inside Maven, and on 17 cannot parse a record pattern, so google-java-format runs as a process too
(`.mvn/Format.java`). The first version failed the other way round: when Maven itself runs on 25 it picks no toolchain,
and `java` meant the 17 on the path. A profile now names Maven's own JDK in that case.

**Checks, or speed.** `-Dquick` leaves out Error Prone, NullAway, the formatter and the tests, and is what `./holdfast`
uses before it runs something. It compiles into a folder of its own. With one folder, a full build after a quick one
would find the classes up to date and pass without checking them.

**When to build.** Always calling Maven costs seconds, and needs Maven and its cache on every machine that only runs
nodes. So the script compares ages, which took 35 ms for all five jars. A copied tree has arbitrary ages, so where they
say "stale" it compares a checksum of the sources and the jar with the one that it saved when it built. A lock on the
script makes a second caller wait for the first.

**Thin jars.** Each jar names its libraries in `target/lib`. One merged jar would mean repacking RocksDB's native code
for every platform after each edit.

**Boundaries.** The enforcer plugin bans dependencies between modules. What a module may use of the JDK (no threads,
sockets, files or clocks in the code that the simulator runs) is beyond it, so an ArchUnit test checks that.
