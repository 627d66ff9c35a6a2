# Helper methods replaced values in JSON

**Fixed.** Nodes and the Java client refuse to write such a value, and say which annotation settles it (`AmbiguousValues`).

**How it showed.** Two lines were known: "Helper methods replace values in JSON" and "Enums with a name-parsing creator". We reproduced these at 2a26d29:

| the value | what a client got |
|---|---|
| `record(long cents)` of 1250, whose `getCents()` divides by 100 | 12 |
| `record(Integer paid)` of 5, with `isPaid()` | `true` |
| `RED`, with a `toString()` of "a RED", and a `@JsonCreator` that parses names and falls back on `UNKNOWN` | "a RED", which is read as `UNKNOWN` |

**Cause.** Jackson prefers a bean's getter to a record's accessor, and writes an enum by `toString()`. Both were switched off for calls, but not for replies, feeds or the client's bodies. A record's `setX` did no harm.

**Options.**

- *Switch both off for clients too.* An earlier fix, whose code is lost, had two side effects that this would have. A `getCard()` that masked its component silently stopped masking, and some enums with a creator were misread.
  We saw both in the JSON of calls: the card went out whole, and a creator that parses labels read the name `RED` as `UNKNOWN`. For calls that form is documented, so it stays.
- *Refuse such types at start.* A reply's type is not declared, so a node first meets it when a handler returns it. A scan of the jar would refuse types that are never sent.
- *Refuse every record with such a getter when it is first sent.* That breaks a `getName()` which returns `name` for an interface, and nobody gains.
- *Refuse only what would change a value.* We chose this. A getter is refused when its JSON differs from its component's. An enum is refused if its creator reads some constant's text as another value.
  A creator that throws on that text is let through, since its reader gets an error, and a TypeScript client may rely on the labels.

**Cost.** A masking getter now fails its turn until it is marked `@JsonProperty("card")`. A getter that differs only for some values is refused only when one is sent. Records without such a getter are written by the same code as before.
The class exists twice, since the client may depend on no other module.

**Test.** `AmbiguousValuesTest` runs each case through both copies.
