# A version does not identify a view: the stamp on a relay's copy

**The decision.** A relay's copy is current only if it has both the version and the *stamp* of the owner's last answer. The stamp
names everything but a published change that can alter a view: the owner's code and settings, the shard's last accepted loss, the
object's life, and a stored count of the turns that changed state and published nothing. An owner sends its view to any relay whose
stamp differs. The relay compares that view with its own copy, and its watchers get a whole view only if the two differ.

## The problem

A relay admitted a new watcher once its copy had the owner's version, and fetched the view only when it had missed a change. So
while any watcher kept a copy alive, new watchers got the view that the old code had made, or one that the object had withdrawn.
Looking for more of the kind, we wrote 16 cases in `StaleCopiesTest`, and 14 failed:

- a turn changed the view and published nothing;
- a relay folded a new owner's changes with old code;
- after an accepted loss the feed reached the same version again, or new changes were applied to the lost view;
- a push from before the loss arrived late;
- the owner's code could no longer make the view, and its watchers stayed for ever.

## The options

We built only the last. The others were weighed and not measured.

- **Make every probe carry the view.** This is always right. But the largest show's view is a megabyte, and 300 relays probe once a second.
- **Make every probe carry a digest of the view.** The owner would encode and hash that megabyte in the show's own turns. The relay
  could check it only at exactly that version, on another thread, and after it had shown its watchers whatever it had folded.
- **Raise the version at an upgrade, or at an unpublished write.** Applications show that version to their users: Larkfield promises
  that it rises by exactly 1 for each change of a hold.
- **A stamp.** It costs three numbers in each push. A turn that publishes to each of its feeds stores nothing more. Larkfield
  counts one unpublished write in a show's life, its creation.

## What the stamp alone did not settle

**A withdrawal can be published.** A turn may publish "closed" and leave the view empty, and no fold can say so. So a probe also runs the
view function if the version has moved since it last ran. That may be dear, and joiners cause a probe on every tick of every relay. So
after each run the object waits 50 times as long as the run took, half a second at most, and says in each answer at which version it last found
a view. A joiner waits until that version is as high as the feed's was when it joined. (Every watched turn [now looks](bugs/009-changes-after-a-withdrawal.md), and joiners no longer wait.)

**A relay with other code cannot trust its own fold.** (What follows showed false views, and was replaced: see [folding-changes.md](folding-changes.md).) Sending whole views for each change would have made every rolling upgrade cost what
[feeds.md](feeds.md) took pains to avoid. Such a relay goes on folding, but fetches the view whenever a probe finds that the version has moved,
and admits joiners only then. The answer brings the missing changes too, so that the relay can compare at the same version.
Where the code agrees, watchers notice nothing. Where it does not, they may see the old code's fold for up to two seconds.

**Two views can now have one version.** Watchers shared messages by version, so a watcher's place now includes which copy it has seen.

## What it costs, and what it misses

An object that often changes state without publishing, as one with two feeds may, sends each relay its view about once a second.
Joiners can ask for it more often, up to a megabyte a second for each relay. The count is a cell, so, like the feed's version, it keeps its object in listings.

A turn that publishes a change which does not describe what it did is not noticed. Nor is a view that depends on the clock.
