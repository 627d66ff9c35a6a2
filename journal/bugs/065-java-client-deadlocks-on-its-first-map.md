# The Java client deadlocked on its first map

**Fixed.** No call waits for a map, and fetching one does not ask for credentials: it is lent those of the attempt that set it off.

**How it showed.** A supplier of credentials logged in through the same client. That call and all later ones hung, beyond an interrupt or `close()`.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The first fetch asked the supplier, whose call waited for the first fetch.

**Test.** `GuideTest.aSupplierOfCredentialsMayLogInThroughItsOwnClient`.

**Cost.** A new client's first calls go through a seed, which is one more hop.

**Review.** The outside script passes. By reading, nothing waits for a map any more, and no lock is held while the supplier runs.

A second review made calls wait for a first map that asks for credentials, and saw the test hang.
