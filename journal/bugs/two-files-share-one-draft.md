# Two files that were replaced at once shared one draft

**Fixed.** Each file has a draft of its own name.

**How it showed.** It was found by reading. A starting node saves its settings while another thread may save its schemas, and both went through a file called `draft`.
One could get the other's contents, with a valid checksum, or the rename could fail.

**The test.** `FoldersTest.filesThatAreReplacedAtOnceDoNotMix`. The fix costs nothing.

**Review.** The test failed when we gave the files one draft again.
