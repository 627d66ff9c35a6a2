# A call's request is a stored value, and its JSON is only sent

**Decision.** A call is stored twice: as the JSON that every attempt sends, and as an ordinary stored value from which the handler of
the answer gets its request. The JSON is never read back. This adds 31 bytes to the log for each Larkfield charge.

## The problem

The request used to be read back from its JSON, and JSON through Jackson does not read back as itself. A search on a real cluster
found that, with no upgrade at all, a handler was given a time without its zone, a `Timestamp` without its microseconds, the wrong one
of two enum constants with one `toString()`, and the result of a helper `getAmount()` in place of the component `amount`.

Upgrades made it worse, because our schema guessed the names that Jackson would use. With `@JsonNaming(SnakeCaseStrategy)`, a rename
by `@StoredAs` gave the handler null and changed `order_id` to `orderId` for the service, and a new `long` parked the answer. So did a
new `char` or a new `toString()`. All seven cases of `CallValuesTest` failed before this change.

## Options

| option | bytes for a charge | why not |
|---|---|---|
| mend each case in the JSON | 0 | Any annotation or getter is another case. We had already mended two, decimals and surrogates, and missed these |
| read the JSON back at `post`, and refuse what differs | 0 | It parses on the hot path, fails a turn and not a start, and does nothing for upgrades |
| store only the value, and make the JSON for each attempt | 57 fewer | After an upgrade one idempotency key would carry two bodies, which services refuse. Sending would also need the author's code |
| **store both** | 31 more | chosen |

We measured a charge of two seats with ids of five to seven characters. Its JSON has 87 bytes and its value 30, and the value's length
takes one more. The row is deleted when the answer is handled. We did not time it. Each call gains one binary encoding, and each answer
decodes that and no longer parses JSON for the request.

## What followed

- A request must be a stored value, and a node refuses any other at start. That takes sets, `float` and the JDK's dates away from
  requests. Money needs `BigDecimal`, so it became a stored type everywhere.
- The JSON of a call has a record's components and an enum's names, so that adding a helper or a `toString()` changes nothing for the
  service. `StoredNames` puts a `@StoredAs` in the place of the Java name, before the author's naming strategy.
- An answer is the service's JSON, so it is still parsed. A primitive that its record has gained since the call was made may be missing.
  We used to add zeros to a tree by name. Now the zero is given to the record's constructor by position, which needs no name and no tree,
  so `-0.0` survives too.
