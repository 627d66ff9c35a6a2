# In Firefox, the TypeScript client never gets an answer that takes over two seconds to arrive

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** A read's answer had 600 kB, and the link 1.6 Mbit/s. In Firefox 153 ESR a plain `fetch` took 3 s. The client tried for 30 s, and said `NotRun`. Chromium had the answer after 5 s.
A change with such an answer should likewise end in `OutcomeUnknown`, however often it is repeated. That was not run.

**Promise.** P91: a call is repeated until it is answered. The time-out "doubles, so that a slow handler gets its time".

**Cause.** `#deliver` doubles its time-out only if the error is named `TimeoutError`. When a signal aborts the reading of a *body*, Firefox throws its own `AbortError`, and not the signal's reason. So every attempt has 2 s.

**The fix that its finder proposed.** Have `within` throw its own signal's reason once that has aborted, whatever the work threw. That also covers a `fetch` that is given as an option.

**Script.** [firefox-never-gets-a-slow-answer.py](../../faults/outside/mended/firefox-never-gets-a-slow-answer.py). It failed twice of two, and its control passed.

## The fix

If the reading of a body fails after its signal has aborted, the signal's reason is thrown. Doing that in `within` would also have replaced the `OutcomeUnknown` of a call whose patience ran out.
The client's test fails without it, and the script passes in Firefox.

**Cost.** None.
