# Values that were guessed at: JSON coercions, timers' names, recursive records and routes that come back

**Decision.** JSON is read only in the form in which its type is written. A timer's name is percent-encoded wherever it names an event.
A carried component of the wrong type fails a read only where it has a value. A new jar's routes are compared with each earlier jar's by itself.
Each fault was found on a real cluster, and was a narrower form of one that we had already mended. None of the changes was timed.

## JSON

A provider's `"status": 0` was read as the enum's first constant, so reordering the enum turned DECLINED into PAID. We had turned off
`ALLOW_COERCION_OF_SCALARS` and believed that it covered everything. Of 56 wrong forms in `JsonCoercionTest`, 24 were accepted. They included `5` as five
seconds, `""` as a null UUID, `"NaN"` and `1e999` as doubles, `200` as the byte -56, a time of day cut down to a date, and the keys
`"1"` and `"01"`, of which one replaced the other. Two right forms were changed: an `OffsetDateTime` lost its offset, and a `JsonNode` rounded decimals.

Settings remove a few of these. `StrictScalars` checks the token before Jackson's reader sees it, and stands aside for a component with
a `@JsonFormat`. For keys we considered demanding the spelling that `toString()` gives. That would refuse JavaScript's `.000Z` and a UUID
in capitals, so `MapKeys` refuses only two spellings of one key. A decimal is still rounded to the nearest `double`, if that is the declared type or the type is `Object`.

A call sent a record that was a map's key as `Sku[code=x]`, which a rename of the class changed. The post now fails.
The Java client has the settings and not the token checks: it reads only what a node has written, and that includes `"NaN"`.

## Timers' names

A parked event's notice was keyed by its name in UTF-8, in which every half of a surrogate pair is `?`. Three parked timers became one.
Keying by WTF-8 would have kept them, but an operator could not have told them apart or typed their names, and the admin port
strips the name to drop, so that `"a "` meant `"a"`. So the event's name is now visible ASCII. The same `?` began a query in the middle of a call's path.

## Recursive records

Old code with one recursive `Post` writes one layout for every depth. A newer jar had `ref` as a `String` at the top and as a `long` below, and
refused that layout although no reply had a `ref`. Widening each depth apart would make the layout as large as the value, and a layout may nest only 256 deep.
Instead the reader holds a conflict in a carried component against only the records that have a value for it. If both depths have a value,
old code's write is refused as before, because it would mix two versions.

## Routes

The history was the union of all jars' routes, in which a route could hide one that it never ran beside. Leaving out the retired routes mended
one order of jars and not another. The history now keeps each distinct table of routes, as indexes into its declarations. A jar that declares
exactly what an earlier one did is still admitted as a rollback.
