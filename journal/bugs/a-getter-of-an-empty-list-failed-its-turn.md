# A getter that turned null into an empty list failed its turn

**How it showed.** [An attack on the fixes](../attacking-the-fixes.md) found that such a record got 500, and only once a null was sent.

**Cause.** [The check on getters](helper-methods-replaced-values-in-json.md) refused any difference from the component.

**Fix.** An empty collection or map may stand for null, since no value is lost. Every other difference is still refused, and so is `@JsonMerge`.

**Test.** `AmbiguousValuesTest.aGetterMayTurnOnlyNullIntoAnEmptyList`.
