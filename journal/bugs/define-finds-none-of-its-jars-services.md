# `define` found none of its jar's services

**How it showed.** In an independent test that followed the guide, `ServiceLoader.load` in `define` found a tax in the test kit and none on a node, so a price differed in silence.

**Cause.** Only the threads of turns, feeds and authenticators had the application's context class loader.

**Fix.** `ContextLoader` sets it around the application's constructor, `define`, the check at start and `close`. A rehearsal's threads inherit it. No request pays for it.

**Test.** `ApplicationJarTest.anApplicationFindsItsOwnServicesWhileItDeclaresItself`.
