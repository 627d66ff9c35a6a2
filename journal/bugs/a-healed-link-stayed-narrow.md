# A sale stayed at a choked link's rate after the link had healed

**Found by** the outside case of [a choked provider](a-choked-provider-gets-holds-that-it-cannot-charge.md), in one run of three, and then in two of four. Once the link was wide again, about 1,020 of 5,000 buyers got a hold, and the rest 429.

**Cause: the kernel.** We sent the same bytes over the same link from a bare socket, with no node. Two runs of eight stayed at the choke's 140 requests a second, for five and nine seconds of sending.
`ss` showed BBR at 162 kbit/s with a gain of 1, and 40 kB unsent. That fits its guess that a link which loses many packets at a steady rate is policed, which it keeps for 48 round trips. Admission rightly followed the answers.

**Fix.** An HTTP/2 connection that has lost 64 packets is replaced once it is idle.

The case then passed four runs of four, on a very busy machine. But of the 2,000 to 3,000 holds that it judges, 0, 190, 446 and 675 expired uncharged, where it allows 1,000.
In three earlier runs of this rule none had. In the two bad runs that we looked at, a second connection opened during the choke. That one of them was starved is a guess, and so is that this fix did not open it.

**The expired holds** showed again in one run of five at 1,500 buyers a second, with 527, after two more connections had opened. In another run, `ss` showed a second connection that had 128 kB unsent and got 3 kB through in four seconds, while the first took the link.
A time-out sends a ping, which stood in the same queue as the calls. After half a second the connection was taken for cut off, and its successor had to fight it. A ping now has as long as the last answer took, and that half second (`MisbehavingServiceTest.aConnectionWhosePingIsNoSlowerThanItsAnswersGetsNoRival`).
At a service that answers calls slowly and pings never, an attempt outlasts its time-out by that much more.

**What is left.** The holds of a choke's first second, [as with any crowd](a-crowd-swamps-a-small-provider.md): 100 to 650 at that rate. A connection that is never idle stays narrow for those seconds. To replace it in the choke would make two connections fight over the link, and the new one would soon guess the same.

**Cost.** A handshake, and a system call whenever a connection falls idle.

**Test.** `ResponseDecodingTest.aConnectionThatHasLostManyPacketsIsReplacedOnceItIsIdle`.
