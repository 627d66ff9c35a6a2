# An upgrade with the free disk that the changelog asked for left all data shut

**How it showed.** Folders of 432 MB, with 540 MB free, were raised to format 6. No shard converted, nothing could be read, and the earlier release no longer opened them.

**Found by** an independent test of the operator's tools.

**Cause.** A conversion waits while disks are short, and a disk is short with less than 256 MB beyond the room for a compaction. Each converted byte takes a free one and raises that demand. Nothing looked before the format was raised.

**Fix.** A node works out the room with which the conversion runs through even if no compaction frees anything. With less it refuses to start, names the number, and leaves its folder as it was. The changelog has the rule.

**Weighed, and not built.** Converting within the data's own size would take compactions of bounded size after every few entries, and a second threshold that nodes tell each other. The log's files alone can take 192 MB, so small folders could never do it, and a wrong guess fills the disk and stops the node.

**Cost.** The upgrade asks for up to 2.5 GB more than the data takes: 1.8 GB free for a folder of 432 MB. Some nodes that would have got through slowly are refused.

**Tests.** `DataFolderTest.aFolderThatHasNoRoomToBeConvertedIsRefusedAndKeepsItsFormat`. The first case on real nodes cannot stage a refusal. Its heir demands the number, starts 2a26d29 on the folders again, and then upgrades with that much room.
