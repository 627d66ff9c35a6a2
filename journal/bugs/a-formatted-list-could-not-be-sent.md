# The Java client could not send a list or a map whose format named a shape

**Mended.** Nothing had been sent, so nothing was lost.

**How it showed.** Found by a tester of the clients. For a `List<LocalDate>` with `@JsonFormat(shape = STRING, pattern = "dd.MM.yyyy")`, which nodes read and write, `Call.with` threw "delegatee must not be null".

**Cause.** The sorting of sets and maps caused it. `StableOrder` wraps Jackson's serializer, which answers a format that changes nothing with null, and Jackson's base class for such wrappers tried to wrap that null.

**Fix.** The wrapper then stays as it is.

**Test.** `StableOrderTest.aSetWhoseFormatNamesAShapeIsSentAndSorted` failed without the fix.

**Cost.** None.

**A tester's attack, at e0f3fb00.** The first case was rerun and passed. In one process, 264 combinations of shape, feature and collection were compared with plain Jackson: 238 gave the same JSON and ten threw in both. Sixteen with the shape POJO, of which those looked at had thrown at 50b9371e, went out as plain arrays or maps, where Jackson writes the collection's getters; they were not sent to a node.
