# An old jar handled a new jar's answer, and dropped the components that it lacked

**Mended.** Such an answer waits for a jar that knows all of it, as a stored value does.

**How it showed.** Found by a tester of the operator's commands, by reading, and then shown in a unit test. A release added `feeCents` to an answer's record and made a call. The shard went to a node with the earlier jar,
whose handler was given the answer without the fee. That closed the call, so no jar ever saw the fee.

**The cause.** Unknown fields of JSON are ignored. `AnswerSchema` compared the maker's schema with the reader's only for what the reader had gained, and for renames.

**The first fix.** If the maker had a component that this jar neither has nor has retired, and the answer has a field that this jar would pass over, the answer waits.
Any such field counts, since the stored schema does not say what `@JsonProperty` called the component. A jar's own calls are not affected.

**The tests** are `CallValuesTest.anAnswerWithAComponentThatOnlyItsCallsMakerHasWaitsForSuchAJar` and the two after it.

**The cost is availability.** After a release that adds a component to an answer, a call that is under way when its shard goes to an old jar waits for a new one. Its object's timers wait with it, and its requests get 503 once one is overdue.
After a rollback that lasts until the operator goes forward again. Declaring the component a release early does not avoid this, since it is the service that fills it.

**The first fix guessed, and a tester of the calls broke it in four ways** on real processes at fd075b4. It matched fields to components by their names. So it missed a field under a retired name, one whose name was nearly another's,
a record that is written as an array, and a new constant that an enum read as its fallback.

**The second fix** asks Jackson instead. The jar writes what it has read as JSON again, and the answer waits unless all its values are still there (`RoundTrip`). Four more tests in `CallValuesTest` failed without that, and the tester's case now holds.
It costs more waiting after such a rollback, since an answer also waits if the round trip only changes a value's form, as it may for a time or a set.

**A tester broke that too,** with [components that were empty](a-round-trip-dropped-empty-values.md). That is mended.

**A tester's attack, at 8f615c05.** The tester reran the tester's seven cases across a rollback once, and all kept their values; the tester read RoundTrip and staged nothing new.
