# The TypeScript client sent a Map or a Set as `{}`

**How it showed.** A reading of the client suggested it, and a test confirmed it: a handler got an empty map, with no error.

**Cause.** `JSON.stringify` sees only properties.

**Fix.** A `Set` is sent as an array, and a `Map` as an object. A `Map` whose keys would collide is a `TypeError`, as is any other built-in value that would be emptied, such as a promise.

**Test.** "a Map or a Set is sent with its contents", in `holdfast.test.js`.
