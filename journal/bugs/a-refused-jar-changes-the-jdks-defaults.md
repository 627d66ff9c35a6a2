# A refused jar changes the JDK's defaults for the one that serves

Fixed. An independent test of deploys found it by reading what `Rewriter` redirects, and showed it on real nodes. 2d95dd09 has it too.

**Promise.** A jar that is refused changes nothing (P205).

**How it shows.** A jar calls `TimeZone.setDefault` and `Locale.setDefault` as it declares itself, and is refused. The old jar on the first node then writes
"2027-03-02 1.234,50" where the other nodes write "2027-03-01 1,234.50": 13 of 48 tills did. By reading, that lasts until the node is restarted.

**Cause.** `ProcessWide` gives each load its own defaults of `java.net`, but not these two. By reading, the same holds for `System.setProperty`, `Security.setProperty`,
`SSLContext.setDefault` and the defaults of `HttpsURLConnection`.

**A way to mend it.** A `Place` for each, which puts the earlier value back when the load ends.

**Fix.** The default locale and time zone each have a `Place`. The serving jar still sees a candidate's until that is discarded. Properties and the defaults of TLS are not put back.

**Test.** `faults/outside/mended/a-refused-jar-changes-the-jdks-defaults.py`.
