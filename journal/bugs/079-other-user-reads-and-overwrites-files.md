# Another user of the machine read a node's data, and made it overwrite a file

**Fixed.**

**How it showed.** Under a umask of 022 anybody could read the log. A user who made the default run folder first, with a link in it, chose a file for the node to overwrite.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Folders got the default permissions, and nothing checked who owned the run folder.

**The fix.** New data and backup folders have mode 0700, and each start sets that on the log's and the store's folders. `RunFolder` refuses a run folder if it or a parent belongs to
another user than root, or can be changed by everybody and is not sticky. A mark must be this user's own file, and no link. The coordinator's mark follows the same rules.

**The test.** `FoldersTest`.

**The cost.** A tool that reads those folders must run as the node's user. A coordinator's or backup's folder that exists already keeps its permissions.

**Review.** We ran the case that first showed it again, and it held. Four cases of `FoldersTest` fail without the check of the parents and the mode. A folder that its group can change is accepted, so that group's members must be trusted.
