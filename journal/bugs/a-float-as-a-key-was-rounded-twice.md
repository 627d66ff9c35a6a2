# A float as a map's key was rounded twice

**Fixed.** `7.038531e-26f` came back as `7.0385313E-26`, in nodes and in the Java client.

**Found by** an independent test of the clients, which echoed edge values as keys.

**The cause.** Jackson reads such a key as a double, and then narrows it.

**The fix.** `JsonTypes` reads the same text again as a float. That costs a second parse for each such key.

**The test.** `JsonTypesTest.aFloatAsAKeyIsRoundedOnce`.
