# A rollback does not restore a stamp

**The decision.** An object with a feed stores which build last changed it, and since which epoch (`LastWriter`). That epoch is part of
the [stamp](stale-views.md). Every jar keeps the record up, even one that declares no feed.

## The problem

On a real cluster, a relay was paused while a canary took over some objects, wrote to them and was rolled back. The relay's stamp
matched again. It folded the canary's changes with the old code, or missed the writes of a canary without the feed, and kept a false
view for good: a total of 3 where the truth was 6.

## The options

We built only the last, and measured none.

- **Record the build with each stored change.** A canary without the feed stores no changes.
- **Put the owner's epoch in the stamp.** Every takeover would send a megabyte to each of 300 relays.
- **Count changes of build for each shard.** This needs a write at takeover, for which every probe would have to wait.
- **Record the last writer in the object.** It costs two cells in an object with a feed, and one more read in any instance that writes.

A probe cannot write. So until a build has changed an object, its stamp has the present epoch, and a takeover does cost the view. Our first
version did that for empty objects too, and failed a test of takeovers. An empty object now has epoch 0.

## Changes made while a view was withdrawn

- A new instance, as after a handler had thrown, forgot that it was watched, and did not look for a withdrawal. It now asks `Subscribers`.
- On a cold JVM the first view was slow, so turns could not afford to look. They are now charged the lesser of the last two times.
- A relay tried all held-back changes on its old copy, and showed them if the view had come back meanwhile. It now tries only those of its
  copy's revision and of the answer's, and each turn that is known to leave the view withdrawn raises the revision. So the watchers of an
  object that often writes without publishing get more whole views than before. (That was not enough: see [bug 8](bugs/008-changes-across-stamps.md) and [bug 9](bugs/009-changes-after-a-withdrawal.md).)

The digest of a build also left out the libraries in the manifest's `Class-Path`, and now includes them.
