# HTTP/2 connections that allowed no stream stopped all calls

**Fixed.** A connection whose server lowers its limit on streams to zero finishes its calls and closes.

**How it showed.** A service ended the use of each connection that way, and left it open. Once the pool was full of them, no call was sent again.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Only connections that had room were swept as idle, and only calls that had been sent could time a connection out. This one had neither.

**Test.** `HttpCallsTest.aConnectionThatAllowsNoMoreStreamsFinishesItsCallsAndMakesWay`.

**Cost.** A server that meant only a short pause is dialled again. If it allows no stream there either, the calls fail and back off.

**Review.** The case that first showed it was run again, and passed.
