# A write-only password was sent

**Fixed** for a node's replies, views and calls.

**How it showed.** A class's creator had `@JsonProperty(value = "password", access = WRITE_ONLY)` on a parameter of another name. The node's JSON had the password all the same. So it had in five of seven such shapes that we tried on the built classes.

**Found by** an independent test of what Holdfast assumes of its libraries, at 965d927b.

**Cause.** Jackson 3.3.0 forgets the access of a parameter that is renamed. No later release could be had.

**Fix.** A property with the name of such a parameter is left out, unless its own getter or field states its access (`WriteOnlyParameters`).

**Cost.** One look at a class's parameters as it is first written. The Java client is unchanged, and still sends such a value to its node.

**Test.** `WriteOnlyParametersTest`.
