# A node refuses three rare forms of JSON that it writes itself

**Open.** The request gets 400, and nothing is lost or misread.

**How it showed.** Found by a tester of the fixes to JSON. The forms are a `Date` or `Calendar` key before the year 1, a `@JsonValue` wrapper of a number with the shape `STRING`, and a `Boolean` with the shape `NUMBER`.

**Cause.** The first is a cost of [reading keys as strictly as values](keys-and-fields-were-guessed.md), and 50b9371 accepted it. That fix stays, since the old bug read a key as another date.
In the other two the strict reader does not know that the shape allows another kind of token.

**Why it is open.** We tried no fix. Every narrow exception to the strict readers has let some other guess through, and there was no time to have one attacked.

**Test.** `OwnJsonTest` is expected to fail.
