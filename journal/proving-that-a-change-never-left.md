# Proving that a change never left the client

**Decision.** Neither client infers `NotRun` from the type of a failure. The Java client asks the request's body whether the JDK ever
began to write it. The TypeScript client says `NotRun` of a change only if it never called `fetch`. Both report 422 `key_reused` as
`OutcomeUnknown`, and nodes no longer mark it as final.

## The problem

Three saved changes were reported as not having happened, on a real cluster.

- A TLS 1.2 proxy passed a request on, renegotiated and hung up. The JDK threw `SSLHandshakeException`, which we took for a failure to connect.
- Node's `fetch` repeats a request that is answered with 421. Its second connection was refused, and we took that for the first.
- A Java call with a `Set.of` in its body was sent again under its key by another JVM, which ordered the set differently. The 422 was a final `Refused`.

## Java

We could have struck the one exception from the list. But the list already had a special case for a property that makes the JDK repeat
requests, and it would have stayed a guess. `Body` instead notes when the JDK asks for its length, without which no head can be written.

Our first version required both a failure to connect and an untouched body. That left an attempt that is cut short by the call's deadline in
doubt, since the JDK might still send it, and so the outcome for a dead node depended on timing. Now a failed attempt withdraws its body,
which refuses to give its length from then on, and the type of the failure does not matter.

## TypeScript

`fetch` offers no such hook. A streamed body cannot be repeated, but not every browser can send one. So a change to a cluster that refuses
all connections ends in `OutcomeUnknown` in Node, as it always did in browsers.

## Statuses that handlers may not use

`Reply` refuses 407, which `fetch` turns into a network error, and 421 and 425, which invite a client to repeat the request. Browsers may
repeat after a 408 too. It stays allowed, because a repeat under a key gets the kept answer and the application of `holdfast check` tests exactly that.

## The same bytes in every JVM

The contract compares repeats by bytes. Jackson can sort maps, but not sets, and it would also sort a `LinkedHashMap`, whose order the caller
chose. `StableOrder` sorts only sets and maps that are not sequenced, by the JSON of their elements or keys. It cannot help a list that was
copied from a set, or a token in the query. Those still get 422, which is why no client may read a 422 as "it did not happen".
