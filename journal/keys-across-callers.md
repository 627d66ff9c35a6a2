# Idempotency keys across callers, and across a change of authenticator

**Decision.** A key is stored as the client sent it, with a digest of its caller beside the reply. A request under a key that another
caller has used runs only if its method, path or body differs too. Otherwise it gets 422 `key_reused`. [security.md](../docs/security.md)
has the whole rule and its two limits.

## The problem

The node that took a request used to replace its key by a hash of caller and key. During an upgrade that added an authenticator, an old
node stored the plain key and a new node looked for the hash, so one payment ran twice on a real cluster. Removing the authenticator, or
changing the names that it gives, did the same.

A node cannot tell a renamed caller from a second caller who sends the same key and the same bytes. Running the request is wrong for the
first, and giving the kept answer is wrong for the second. Only a refusal is safe for both.

## Options

These were weighed on paper. None was timed.

| option | why not |
|---|---|
| Keep the hash, and also look for the plain key. | It mends only the adding of an authenticator. |
| Give a key to its first user, and refuse all others. | Callers who number their own orders would block each other, and one could block `order-18` for everybody. |
| Keep all uses of a key in one row. | The row has no bound if thousands of callers use the key `1`. |
| **The first use has the key's row, and later callers get rows after it.** | Chosen. |

A request with a fresh key still writes one row. The row grows by one byte with no authenticator. With one it grows by about 27 bytes,
and its key is no longer a hash of 44. A later caller writes two rows: its reply under its own digest, and a mark under a checksum of the
content, which a renamed repeat finds. The content leaves out the query, because a new authenticator often comes with a new token there.

Each generation of keys has its own first use. Otherwise a later caller's rows could not be found once the first caller's had expired.

## What it costs

Two callers who send the same key with the same request used to be served both, and `SecurityIT` demanded that. The second now gets 422.
Random keys never meet this.
