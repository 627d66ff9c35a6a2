# A jar that renamed a feed was admitted, and Larkfield overwrote paid holds

**Fixed: such a jar is refused.** Confirmed data was lost, with no fault.

**How it showed.** Found by a tester of the upgrades, who changed only the name of Larkfield's feed and upgraded the nodes in turn. The show went back to version 0, the next hold was `h1` again, and it replaced a paid hold of that name.

**Cause.** A feed's version is stored under the feed's name, and Larkfield makes its ids from it. Both checks for renames left feeds out, as if they had no state.

**Fix.** A feed counts as state. A jar whose type loses one and gains or takes back another is refused, unless `app.retired` names the old one, and the refusal says that the version does not carry over.
An object whose feeds the check at start could not see is checked in the same way as it loads.

**Tests.** `RenamedFeedTest`.

**Cost.** An author who replaces a feed must retire the old name. Loading an object that has a feed takes one more scan of the store. No format changed: a dropped feed is noted like a dropped cell, under a name that no cell can have.

**What we rejected.** A feed could go on from the highest version of those that its jar does not declare. But after the rollback of a jar that had only added a feed, the old feed's version would jump, and might later go back.

**A tester's attack, at aca0e3f2.** Larkfield with its feed renamed was refused on real processes. A jar that had only removed a feed under 50b9371e was kept while the nodes were upgraded: it was served if its constructor accepted the id "0", but if that threw, an object that had published only to the removed feed got 503, which was a regression.
