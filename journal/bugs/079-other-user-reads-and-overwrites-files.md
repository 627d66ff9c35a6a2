# Another user of the machine read a node's data, and made it overwrite a file

**Fixed.**

**How it showed.** Under a umask of 022 anybody could read the log. A user who made the default run folder first, with a link in it, chose a file for the node to overwrite.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Folders got the default permissions, and nothing checked who owned the run folder.

**The fix.** New data and backup folders have mode 0700, and each start sets that on the log's and the store's folders. `RunFolder` refuses a run folder if it or a parent belongs to
another user than root, or can be changed by its group or by everybody and is not sticky. A mark must be this user's own file, and no link. The coordinator's mark follows the same rules.

**The test.** `FoldersTest`.

**The cost.** A tool that reads those folders must run as the node's user. A coordinator's or backup's folder that exists already keeps its permissions.

**Review.** We ran the case that first showed it again, and it held. Four cases of `FoldersTest` fail without the check of the parents and the mode.

**A folder that its group could change was still accepted,** which that review found too. Now it is refused like one that everybody can change, and a new mark has mode 0600, where a umask of 002 had let the group write to it.
The folders that a node or the launcher makes, parents included, have mode 0700 under any umask. `FoldersTest.soIsOneThatItsGroupCanChangeOrSwap` and `aNewRunFolderItsParentsAndItsFilesArePrivateWhateverTheUmask` failed without the fix.
The cost is that a run folder or a parent which somebody else made under a umask of 002 stops a start until `chmod go-w`, as the error says, even if the group has no other member.

**A tester's attack, at aca0e3f2.** A coordinator refused a run folder that its group could write to, and a link to a folder under one. Under a umask of 002 it accepted a sticky parent and a folder that 50b9371 had made, and made its own folders and mark private.
