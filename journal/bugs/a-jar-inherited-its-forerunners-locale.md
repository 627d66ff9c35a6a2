# A jar inherited its forerunner's zone and locale

**Fixed.** The JDK's own code finds the defaults of the load that it works for.

**Found by** [an independent test of deploys](../disks-and-deploys-from-outside.md), on real nodes.

**How it showed.** A jar that sets no default keeps a static `DateTimeFormatter` and `Clock`. After its deploy it answered "2 Januar 03:00", and after restarts "1 January 18:00".

**Cause.** Only the application's own calls of a getter were [each load's own](a-deploy-dropped-a-jars-defaults.md). The JDK's code saw the value of the latest load that had set one, and built it into what it made.
So a new jar's `HttpClient` also kept its forerunner's TLS context, and the serving jar followed a candidate's locale while that was checked.

**Fix.** The node already rewrites some of the JDK's classes as it starts. The getters of the zone, the three locales, the proxy selector and the TLS context now pass their results through `JdkDefaults`.
That knows the load by the thread's context class loader, or else by its stack.

| not taken | why |
|---|---|
| Put the first values back while a new jar loads. | The serving jar would answer in the wrong zone meanwhile, and a class may initialise later. |
| Stand-ins for `ofPattern`, `systemDefaultZone` and the like. | No such list is complete. |
| Refuse the deploy after a jar that has set a default. | Such jars are common, and could never be replaced without restarts. |

**Cost.** Four more classes are rewritten at a start, and each of those getters looks into a small map. Once a load has set a default, a thread that belongs to none walks its stack to read it. We measured neither.

**Limit.** The JDK still reads the latest load's system and security properties, and its defaults for `HttpURLConnection`.

**Tests.** `JdkDefaultsTest`, and [the script](../../faults/outside/mended/a-deployed-jar-inherits-its-forerunners-locale.py).
