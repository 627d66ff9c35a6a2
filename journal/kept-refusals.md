# Every answer under a client's key is kept, refusals included

**Decision.** Whatever an object's turn answers to a request with an `Idempotency-Key` is saved under that key: a success, a
success that changed nothing, any refusal, and the 500 of a handler that threw. The `Attempt` header is gone. A refusal is stored
as its difference from a template, which brings its log entry from 154 bytes down to 66.

## The problem

A refusal used to be kept only if the request said `Attempt: 2`. That assumed that the sender knows when it repeats itself.
It does not. When a connection that Chromium has used before is dropped, Chromium sends the POST again with the same headers, and the
script sees one `fetch`. `BrowserRetriesIT` shows the result on the old code: the copy got 409, the seat was freed, and the delayed
original then got 201. A buyer who had been told "taken" held the seat. A double click does the same.

## Which answers are kept

For each kind of answer we asked whether another attempt could take effect after the client had been given it.

| answer | could another attempt still take effect? | so |
|---|---|---|
| a handler's 409, 404 or 400 | Yes. The seat is freed, the show is created, or the handler's check depends on state. | kept |
| a 200 that changed nothing | Yes. A late "delete" would remove what was made afterwards. | kept |
| 500, as the handler threw | Yes. It may not throw the next time. | kept |
| 422 `key_reused` | No. The answer that is already under the key causes it. | nothing to keep |
| 429 and 503 | Yes, and the contract says so. Keeping them would be a write by an object that has no room for one. | never kept |
| 401, or 404 for no route, from the node that took the request | Yes, but no object is involved that could keep it. | [not final](certain-outcomes.md) |

So the rule has no list of statuses. Its price is that a client which wants to try again after a refusal or a 500 needs a new key.

A key that a node makes up for a keyless request is different, because only that node can repeat it, and it knows when it does. Such a
request's refusal is still no write unless the node has resent it. `ObjectRequest.mayHaveDuplicates` carries both cases.

## Keeping it small

These are the bytes of one log entry for Larkfield's `seat_taken`, with a key of 32 characters and a version of six digits, for the
object `thing/x` of `RequestKeysTest`. A longer type and id add their length.

| | bytes |
|---|---|
| before, on a first attempt | no entry |
| before, on a marked repeat: the whole body | 154 |
| now, an object's first refusal of its kind in a generation of keys | 171 |
| now, each later one | 66 |

Of the 66, the client's key is 32, and the fingerprint of the request is about 9. An object stores its first refusal of each kind as a
template among its keys, and of each refusal only the bytes after the common prefix (`KeptReplies`). The templates go with their
generation, in the same range deletion.

We considered three other ways, and built none of them:

- Keeping only the status and code is a few bytes smaller, but a repeat must get the first answer with its old `version`.
- Compressing each body by itself has little to find in 100 bytes, and costs the hot object's time.
- Hashing the key to 16 bytes would save 16 more, for a cryptographic hash in every turn.

The effect on the throughput of a rush was not measured here. A keyed refusal now waits for a sync where it used to wait for a round.

## Why the checkers missed it

They had the same rule as the code: both `RequestCheck` and the simulator's `Errand` bound a key only from attempt 2. Now any definite
answer binds it. The plant `forgotten-refusal` puts the bug back, and `PlantsTest` requires that the simulator catches it from outside.
