# What the transport can show about a failed attempt

## The problem

A timer may pass a call only if its owner can show that no answer came ([the bug](bugs/001-approved-hold-expires.md)). The transport reported each failure
as a sentence, so the runtime could not tell a refused connection from an approval that was cut short.

## The decision

A failure has one of three kinds. One method, `Call.fail`, gives it, and there what has been heard overrules the cause.

| what happened | reported as | doubt |
|---|---|---|
| no connection ever carried it; `REFUSED_STREAM`; a stream past a `GOAWAY`'s last | `UNSENT` | no |
| a refusal's status came, whatever then befell its head or body | that status | no |
| it timed out with no response begun, and the thread had not stalled. A whole 1xx does not count as a beginning | `SILENT` | no |
| all else | `BROKEN` | yes |

**Stalls.** While a pool has calls under way, its thread beats every 20 ms, and a gap of 300 ms between beats is a stall (`Stalls`). Counting a beat's
lateness instead would miss stalls of 300 to 320 ms, which is the unsafe side. Counting gaps may take one of 280 ms for a stall.

**Second tries.** We expected only to merge the kinds of two tries. The real danger was the wait: `Scout` held a failed attempt back while it tried
another address, for up to a whole time-out, and meanwhile the runtime took a cut approval for silence.

| option | |
|---|---|
| give broken attempts no second try | An address that hangs up on everything would never be left |
| hold one back only if that call has broken before | It needs a set of keys, and with a long backlog no bounded set meets a key twice |
| count the wait as unread time | It delays every timer that guards a call to that destination |
| **report it at once, and use the second try only to choose the address** | Chosen. That try's answer is dropped, which is safe because the call is in doubt by then, and is sent again |

Only the last was built. Such a try that begins after its attempt was reported is not counted against the rate. A pool makes at most one in ten seconds.

**Idle connections.** A thread that had been busy wrote new calls before it read its sockets, and so used connections whose close had already come.
A pool now takes new calls only after one more pass over its sockets, which costs one poll for up to 64 calls. We have not timed that by itself.
A close that crosses the request on the wire is still `BROKEN`. Many clients take a reused connection that closes with no byte for "unsent", but a
service that charges and then crashes looks just the same.

## Limits

Part of a TLS record, or of an HTTP/2 header frame, cannot be tied to a call. If the rest never comes and the connection stays open, the attempt is `SILENT`.
The runtime also hears nothing of a response that has begun until its attempt ends. In both cases the network has withheld the answer.

## Tests

`MisbehavingServiceTest` has each failure on HTTP/1.1 and HTTP/2, with and without TLS. While every failure was `BROKEN`, 24 of its 25 cases failed.
`ResponseDecodingTest` has the exact bytes, and `StallsTest` the clock. `ScoutTest.aBrokenAttemptIsReportedWithoutWaitingForItsSecondTry` waited out its minute before the change.
