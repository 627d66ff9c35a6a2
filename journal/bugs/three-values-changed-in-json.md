# Three kinds of value changed on their way through JSON

**Fixed.** An independent test of the clients found the optional and the time, by echoing edge values through a real cluster. We found the key while trying to read maps with records for keys.

| what | cause | fix |
|---|---|---|
| The map key `Sku("a")` arrived as `Sku("Sku[code=a]")`. | Jackson writes a key by `toString()`, and gives all of that to a constructor that takes text. | `WrittenForms` takes the component out, if the record that it makes has that very text. A bare `"a"` is still read. |
| An empty `Optional<Optional<T>>` arrived full. So did one of an `OptionalLong` or a `JsonNode`. | Two values were written as null. | A record or a class leaves the empty one out, and an absent one reads as empty. Elsewhere it is refused. |
| A `ZonedDateTime` lost its region. | Jackson writes only the offset. | Both ends send the region. |

Refusing `Optional.of(Optional.empty())` would have been less code, but would fail turns that serve browsers rightly today.

**The region came last,** with [the list of types](../a-list-of-json-types.md). At first a node wrote a `ZonedDateTime` with its instant and offset only. We gave Node's `Date` the longer form, `2026-10-25T02:30:00+01:00[Europe/Paris]`, and got `Invalid Date` with no error. So writing it would silently break pages that work.
A region in parentheses after a space fails there too, unless the `T` goes as well, and then it is no longer ISO 8601. Refusing such a time would fail every reply of which a page needs only the instant.
A reply is kept under its key, and a feed's message is shared, so neither can have a form for each client. `@JsonFormat(with = WRITE_DATES_WITH_ZONE_ID)` keeps the region.

**Tests.** `WrittenFormsTest` sends each value both ways.

**Cost.** A script sees `undefined` for such an empty optional, where it saw null. These bodies have other bytes than the last release's client sent, so a repeat across that upgrade ends in `OutcomeUnknown`. The client has a copy of `WrittenForms`.

**Why a page's `Date` stays unable to read it.** Two releases have now given the same jar two forms. A page from 0.1.0's time needs a text without the region, and one that follows 2d95dd09's guide, or its Java client, needs the region.
The two pages send the same request, so no node can serve both, and going back would lose the region with no error. Nor does one text suit both: of six ways to append the region, Node 20 reads only one that follows a NUL, which no released client reads.
The same holds for a repeat across the client's upgrade, which must have the bytes of whichever release sent it first, and cannot know which. It ends in `OutcomeUnknown`, which is true. Two tests in `WrittenFormsTest` are expected to fail.
