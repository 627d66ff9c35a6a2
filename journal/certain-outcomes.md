# A client claims an outcome only when it is certain

**Decision.** Once a change has left the client's process, only its object's answer settles it. Nodes mark an object's refusals with
the header `Holdfast-Refusal: final`. `NotRun` is said of a change only if it never left ([the proof changed later](proving-that-a-change-never-left.md)). Keys and paths that
HTTP would alter are refused, by the node and by both clients.

## The problem

The clients judged an answer by its status, and believed that they knew how many attempts there had been. Both were wrong. A handler
may answer 408 after it has written, and the clients called that `NotRun`. A browser or a proxy may repeat a request unseen, so that the
answer which arrives is the duplicate's. In `BrowserRetriesIT` the old client said `NotRun` after a 429, and `Refused` after a proxy's
403, each time of a hold that had been made.

## Telling an object's refusal from any other

| option | why not |
|---|---|
| Forbid handlers the statuses that the runtime uses. | Handlers need 400, 401, 403 and 404, and proxies use them too. |
| Mark the problems that do not come from an object. | A proxy's errors have no mark, and nor would the next error that someone adds to the server. |
| Add a field to an object's problems. | It could collide with an application's field, and would be stored with every refusal. |
| **Mark an object's refusals with a header.** | Chosen. If a proxy drops the header, the client says `OutcomeUnknown`, which is never wrong. |

At first we made one exception, and it was wrong. We took an unmarked 400, 413, 414 or 431 as final, believing that a hidden duplicate has
the same bytes. Then a balancer that repeated a request with one more header got 431 for a change that had run. The other three are no
safer: a proxy can spoil a header or lengthen a path, and the next proxy on the way can have a lower limit on bodies. All four now end in `OutcomeUnknown`.

This costs some comfort. A change that met only 429s ends in `OutcomeUnknown`, and so, at once, does one with a mistyped path or a bad
token. The message gives the status or its reason. We rejected a setting that says "nothing between us repeats requests", because
a service mesh can make that false without the caller knowing.

## Other claims that were not certain

- A call under the caller's own key could be `NotRun` although an earlier call with that key had run, unless the caller remembered to say
  `repeating`. Any own key now counts as possibly sent, and `repeating` and `repeat` are gone.
- `fetch` followed redirects, which turns a POST into a GET of a login page. The Java client took any 2xx page for the success of a call
  with no answer type.
- A machine that sleeps stops the timers that bound a call, so it could repeat a change after its key had expired. The clients now ask
  the wall clock too, and Larkfield's page does not resend an order that is 55 minutes old.

## Names that merged

The JDK sends a header's letters outside ASCII as `?`, and HTTP trims outer spaces, so different keys became one. The node also took the
first of two key headers. It decoded every invalid UTF-8 sequence in a path to one replacement character.
`URL` drops tabs and resolves `..`, so `/shows/a/../b` reached another show. All are now refused.

## Framing

A 204 with a body put its bytes before the next answer. `Reply.Success` now refuses a body with 204 or 205, so the turn is undone and
the author is told. `Answer` also never writes one, and nor does it when it refuses a `HEAD` that it has not finished reading. We expected to
find more in requests with doubtful lengths, but Netty already refuses those, and `HttpServerTest` now holds it to that.
