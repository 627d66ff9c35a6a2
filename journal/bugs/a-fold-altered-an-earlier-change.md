# A fold altered an earlier change

**Fixed.** A feed's fold gets a change of its own, which no message is made from.

**How it showed.** All that was left of the first report was its title. We reproduced it with a feed whose view is an array: the first change becomes the view, and later ones are added to it in place.
The object published `[1]` and `[2]`, and the watcher was sent `[3]` and `[2]`. So it showed 5 where the truth was 3.

**The cause.** A relay decoded each change once, gave it to the fold, and kept the same object for watchers who had yet to be sent it. Decoded lists and maps cannot be changed, but arrays can.

**The fix.** `Mirror` decodes each change twice. The owner encodes a change as it is published, and the clients keep none after folding it, so neither had the bug.

**The cost.** One more decoding for each change on each relay, whatever the number of watchers, and off the loop. We did not time it.

**Not chosen.** Keeping only bytes, and decoding them for each message, would also guard against a binary feed whose `encodeChanges` alters its arguments. But a change goes into up to 32 messages,
for eight slices on four threads, under the mirror's lock, and Larkfield's changes hold an array. So `Feed.Copy` says that an encoder only reads them.

**The test.** `MirrorTest.aFoldThatKeepsAChangeInItsViewDoesNotAlterWhatWatchersAreSentOfThatChange` failed before the fix.
