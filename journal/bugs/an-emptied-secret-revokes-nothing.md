# Emptying a secret's file revokes nothing

**Open for `--secret`. Fixed for the admin token and for watchers.**

**Found by** [an independent test of the guards](emptied-secret-stops-all-rotation.md). Reading for the same mistake found the admin token.

## `--secret`

A command that fails leaves the same empty file as an operator who means to revoke. The node does not know what the application does with the value, and each thing that it could do is wrong for one of them:

| in place of the old value | what goes wrong |
|---|---|
| a random one, after ten seconds | Built (b007a027). On three real nodes, 20 of 20 tickets that were signed and confirmed during a failed write were void once the file was mended. Without it, none was. With a key that encrypts, that is lost data |
| nothing | `orElseThrow` refuses the load, which revokes nothing. `orElse("")` [admits strangers](restarted-node-takes-an-empty-secret.md) |
| refuse all callers, or stop | One failed write ends a sale on every node, and [another secret's new value](emptied-secret-stops-all-rotation.md) never serves |

So the value stays, and the node warns. `SecretWatcherTest.aFileThatStaysEmptyForAMinuteRevokesItsValue` is expected to fail.

## The admin token

It only ever admits, so refusing harms no data. A file that has been unusable for half a minute now admits nobody (`AdminTokens`). We first took that time from the file's date, which [let tokens come back](an-admin-token-that-left-unseen-came-back.md).

**Cost.** After a failed write, commands and Prometheus get 401 until it is mended. Health probes need no token.

**Test.** `AdminTokensTest.oneThatStaysSoAdmitsNobodyUntilItIsMended`.

## Watchers

A check was due after up to a minute, and could be a minute late. Now no watch goes on for over a minute from its last check. Checks are due after 40 s, and the first after 10 to 40, which keeps a crowd spread.
We first drew every term from 25 to 55 s, but a stall of five seconds would then have closed sound watches.

**Cost.** An eighth more checks. A sound watch is closed if its check is 20 s late, where it took 60.

**Test.** `ReauthenticationTest.noRevokedWatchOutlastsItsMinuteHoweverFarTheChecksFallBehind`. `aSoundWatchOutlastsACheckThatIsLateOrARequestThatFoundNoRoom` is expected to fail.
