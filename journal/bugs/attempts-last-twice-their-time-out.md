# Attempts can last twice their time-out over HTTP/2

**Open.** Found by an independent review of the promises. It is the price of [sending no more than 100 resets](../too-many-resets.md) on a connection, beyond which services hang up on sound calls.

**How it shows.** Once a connection's resets are spent, or if it answers no ping, an overdue attempt stays open until that connection's last call ends. Its answer is still heard.

**What failed.** With only 100 streams on a connection (4c016c5f), every attempt ended on time. That was undone: by reading, a service that allows few connections would get too few calls.

**Test.** `MisbehavingServiceTest.allOfAConnectionsCallsEndAtTheirTimeOut` is expected to fail.
