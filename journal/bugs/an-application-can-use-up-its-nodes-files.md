# An application can use up its node's files

**Open.** It is known from the design of [a node's budgets](../../server/README.md).

**How it shows.** An application that keeps opening files or sockets leaves none for the log or the store. The node stops, and says that it may open no more files (`DiskFailure`).

**Cause.** The application runs in the node's process, and its descriptors are in no budget. Those of clients and calls [are](../what-a-stranger-can-hold.md). No fix was tried.

**Test.** [A script](../../faults/outside/open/slow/an-application-uses-up-its-nodes-files.py) is expected to fail. `DiskFailureTest` checks the message.
