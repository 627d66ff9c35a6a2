# A relocated Jackson's annotations were ignored

**How it showed.** An independent test as a new user followed the guide, and relocated Jackson with the shade plugin. Its tests passed, since they run before that. On a node, a renamed field was read as null, and a `@JsonIgnore` component was sent.

**Cause.** Relocation also rewrites the author's own annotations, which the node's Jackson then does not know. The same holds for those of Jackson 2's databind.

**Fix.** Wherever Jackson looks for an annotation and there is only a foreign namesake, `ForeignAnnotations` throws. The declared types of bodies, calls and JSON feeds are checked as a jar loads. Any other type, such as a reply's, fails its turn.
We did not refuse every jar that holds a relocated Jackson, since libraries bring their own. Our first version also checked binary feeds, and an independent test of the fix showed that it refused a sound jar.

**Limit.** The JVM drops an annotation whose class is in no jar, so that of a `provided` Jackson 2 databind is still unseen.

**Replies, in a deploy.** `ReplyTypes` reads the application's own classes for what they pass to `Reply.ok` and `Reply.created`: a new value, a result, a field, a cast or a local. A deploy refuses a jar in which such a type has a foreign annotation, and `check-app` says so.
It cannot see into a list, past a parameter, or the type of a generic result that is passed straight on. A start does not ask, or a jar with one such route, which ran under the last release, would stop its cluster's upgrade. The first nodes read those classes once more for each deploy (`ReplyTypesTest`, `DeployIT`).

**Still open.** A jar starts if only a reply has such a type, and that route then gets 500. Nothing wrong is sent. A route declares no type for its reply, so a node meets it only when the handler runs, and checking every class of the jar would refuse libraries' own types. We tried checking only the records nested with the application's class. That caught the reply, and refused the sound jar of `aBinaryFeedIsItsAuthorsToEncode`, so we undid it. `ForeignAnnotationsTest.soItIsIfOnlyAReplyDoes` is expected to fail.

**Test.** `ForeignAnnotationsTest`.
