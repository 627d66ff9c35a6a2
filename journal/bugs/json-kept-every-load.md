# Writing JSON kept every load of the application in memory

**Fixed.**

**How it showed.** While a JSON feed was watched, 20 changes of a secret left 21 loads. At 256 a node reloads no more, so secrets stopped changing.

**Found by** an independent test of the operator's tools, at 1a9ff1cd.

**Cause.** Writers were cached in a `ClassValue`, which keeps its values with their classes. So a class that all loads share, such as a list's, kept each load's mapper, and that kept the load.

**Fix.** The caches are maps, which go with their mapper. The same case now leaves two loads.

**Cost.** A hash look-up in place of a `ClassValue`'s, which we did not measure.

**Test.** `ForgottenClassesTest`.
