# An application can use up its node's files

**Open.** It is known from the design of [a node's budgets](../../server/README.md), and was not staged with an application.

**How it would show.** An application that keeps opening files or sockets leaves none for the log or the store. The node stops, and says that it may open no more files (`DiskFailure`).

**Cause.** The application runs in the node's process, and its descriptors are in no budget. Those of clients and calls [are](../what-a-stranger-can-hold.md). No fix was tried.

**Test.** `DiskFailureTest` checks only the message.
