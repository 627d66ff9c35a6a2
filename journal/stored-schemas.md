# Schemas by name: changing stored records, and keeping what old code does not know

**Changed since.** Old code no longer keeps what it does not know: [it does not use such a value](bugs/035-old-code-gave-away-components.md).

**Decision.** A value is still written by position, but it now starts with the number of its schema, and the schema has the names.
An object keeps its schemas in one row of its own. Code with another schema reads by name, and keeps the components that it lacks
when it writes. A node refuses a jar that cannot follow the cluster's earlier ones. [The guide](../docs/upgrading.md)
has the rule for authors.

## The problem

Values had no names, so nothing could notice a change. `UpgradeTest` showed each of these before the change:

- With two `long` components swapped, `Account(100, 5000)` read as a limit of 100 and a balance of 5,000.
- A `Long` cell was read as a `Double`, and a renamed component was read, with no error.
- A call is kept as JSON, where a missing number is an error and a missing string is null. So after a `long` was added no answer was
  ever handled, and after a rename the handler was given `purchase=null`.

## Where the names live

| option | cost | why not |
|---|---|---|
| a hash of the name before each component | 3 or 4 bytes for each of a hold's 4 to 6 components | An absent zero looks like an unknown component, so a read cannot detect a rename. Errors could not name what old code lacks |
| a number in each value, and the schemas in the coordinator | 1 or 2 bytes | The data would be unreadable without the coordinator, which can be lost. Running nodes would have to learn schemas before they take a shard over |
| a number in each value, and the schemas in a row of the shard | 1 byte | Such a row cannot be divided when a shard splits, and two shards' numbers collide when they merge |
| **a number in each value, and the schemas in a row of the object** | 1 byte, and a row for each object that stores a record or has a map | chosen |

The row is written in the same entry as the first value that needs it, so snapshots and backups carry it without knowing of it. It
also tells an object whether any other version has written to a map. If none has, `put` need not read the old value, as before.

Measured on records like Larkfield's, in bytes:

| | before | now |
|---|---|---|
| a hold, held and then paid | 25 and 28 | 22 and 25, since an enum constant is now a place in the schema and not a name |
| the schema of a hold, once for each show | | 96 |
| a change of the seat feed | 6 | 7, and 22 once in each push |
| a ticket message | 26 | 50 |
| a call | | 2 more, and since then [its request as a stored value](call-requests.md) |

The message is the real price. It leaves its object, so it carries its whole schema. The outbox could store a number and add the
schema when it sends, which is worth doing if messages come to be sent in frames. We did not time the encoding.

## Keeping what the code does not know

Records are immutable, so an author "changes" one by building another, and nothing links the two. We use two rules.

1. An instance that was read and is written unchanged brings its own unknown components, wherever it goes. A weak table holds them by identity.
2. A record that the author built continues the stored record in the same place: the cell, the key or the component.

[We had rejected the second rule](testkit-and-clients.md#adding-a-field), because a new bid would inherit the last bid's note. That is
still true, and the runtime cannot tell `set(new Account(balance + 1))` from `set(newBid)`. But dropping is silent loss that no author can
prevent, while inheriting is prevented by one word, so `set` keeps and `replace` does not. We also considered treating a request's body
as a replacement. That would have lost data for a `PUT` of a profile, and would have made the rule depend on where a value came from.

A list has no places. We first paired its elements by the values that they shared, which gave some of them another's components.
[A write that leaves a doubt is now refused](unknown-components-without-guessing.md).

## Renames

By name, a rename is a removal and an addition, and would read as null or zero. Comparing types does not help, since `String amount`
may become `long cents`. So a record that has both lost and gained a component is refused until the author says which it was, with
`@StoredAs` or `@Retired`. The retired names are part of the schema, so the old jar accepts the new jar's values too. For the same
reason an `int` may not become a `long`: the old jar could not read it back.

## The check at start

Declarations are made in constructors, so a starting node runs each once against an empty object that records them. It compares
them with all that any earlier jar declared, and not only with the last, because nothing is migrated and a rename can take two steps.
A jar that has run before is always admitted. Otherwise an old node that crashed during an upgrade could not return.

The history is in the coordinator, so that of two jars that start together one sees the other. It only grows, so copies merge. Each node
has a copy on its disk that refills a rebuilt coordinator, and a backup has the union of those. At first a node copied it only at its own start, which
[lost the jar of a node that was down](what-a-restore-must-prove.md#a-backup-forgot-a-jar).

**What it misses.** It does not see what a constructor declares only for some ids or states, nor anything after a constructor throws.
Every read checks the value's own schema, so such a miss fails a turn and misreads nothing. The exception is a renamed cell or map,
which no read can tell from one that was never written.

## Text, and other values that did not read back

The JDK writes half of a surrogate pair as `?`. We could have refused such text, but it comes from an innocent `substring`, so we
store it, as WTF-8. That is plain UTF-8 for all other text, and keeps the order of code points. Looking for more of the kind, we found:

- A cell kept the author's own instance, so an array that was changed after `set` or `get` read differently until the next takeover.
- A null `Optional` read back as an empty one. It is now refused.
- Records could nest without limit, so whether one could be read depended on the reader's stack. The limit is now 100.
- After an upgrade a call's JSON passes through a tree, whose doubles rounded a `BigDecimal`. The tree now holds decimals, at the
  price that `-0.0` reads as `0.0` in a call whose schema has changed.
- The generated values of `ReadBackTest` found that Jackson writes half a pair in a map's key, and then refuses to read it. Such a call
  would never have been answered. We guessed that Jackson's parser of characters would accept it, and the test failed again. Now `post` reads back any JSON that
  is long or has an escape, and refuses what fails.

The last two no longer apply: [a request is no longer read from its JSON](call-requests.md).

## Three more silent losses are now refused

A later search lost data in three ways with no error, and each now ends in a refusal. A generic record or a plain class in a call's
answer was opaque to the check between jars, so a rename gave the handler null. Such classes are refused at start, which is simpler
than describing all that Jackson can read. A record that was read with unknown components reached a service without them, so that post
fails. A changed element of a list went unnoticed if its old state stayed elsewhere in the value, because `MergeCheck` counted records
over the whole value. It now also counts them by path. The price is that moving one record and adding another takes two writes.
