# A feed's mark hid that it was a renamed one

**Fixed, by undoing [the change that caused it](an-unused-feed-passed-for-a-new-one.md).** No release had it. Saved data was overwritten.

**How it showed.** Found by a tester of that change, on real processes. A type's feeds could not be checked at start, so its objects were checked as they loaded.
An object that already had the mark of a feed's new name was served by the jar that renamed the feed. Its version began again, and ids that were made from it replaced saved ones.

**Cause.** The change took a feed with a mark for one that is not new. But any jar that has declared the feed and written the object leaves that mark, also one that was rolled back.

**Fix.** A feed that has never published counts as new again, so the object waits until `app.retired` names the old feed.

**Test.** `RenamedFeedTest.alsoIfAJarThatWasRolledBackHasDeclaredTheNewName` failed without the fix.

**Cost.** The bug that the change had mended is open again. It only makes an object wait.
