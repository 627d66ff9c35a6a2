# The work on batches, which never passed CI

**Its features and speed work were left out, and its code is kept at 3615063.** That commit is an ancestor of the main line, merged without its changes, so
`git show 3615063:journal/batches.md` reads its own account. It ran turns in batches, compiled its codecs, and sorted the write-back in runs.

**Why it failed.** `TestClusterTest.aRequestTakesEffectOnceWheneverTheCrashComes` [passed by the luck of its seed](bugs/tests-that-passed-by-luck.md), and the rewrite shifted the simulator's draws.

**Why it was not mended and merged.** [A hundred bugs](bugs) had by then been reproduced at fbaa771. Fixing them there meant that each script could be seen to fail first,
and that no fix rested on a rewrite which nobody had checked from outside.

The work had also found bugs in the code beneath it. This is what became of them.

| what it found | here |
|---|---|
| A coordinator that was rolled back served anyway | [020](bugs/020-a-rolled-back-coordinator.md) |
| Calls' answers had no bound | [051](bugs/051-large-answers.md) |
| Large messages to blocked handlers filled the forwarder | [its file](bugs/large-messages-filled-the-forwarder.md) |
| Changes were shown across stamps, and after a withdrawal | [008](bugs/008-changes-across-stamps.md), [009](bugs/009-changes-after-a-withdrawal.md) and [016](bugs/016-change-before-a-dropped-view.md) |
| JSON was coerced, and the Java client rounded decimals | [004](bugs/004-json-is-coerced.md) and [010](bugs/010-clients-change-numbers.md) |
| Parked timers with odd names became one | [015](bugs/015-a-parked-timer-and-its-namesake.md) |
| Recursive records were refused, and a moved route hid another | No component is carried any more ([035](bugs/035-old-code-gave-away-components.md)); [044](bugs/044-a-moved-route-paid-twice.md) |
| An application could exit, spin or fill the heap outside its turns | [080](bugs/080-spinning-authenticator.md), [085](bugs/085-handler-exits.md), [091](bugs/091-greedy-fold.md) and [092](bugs/092-greedy-authenticator.md) |
| A leak in an object's fields, and blocked turns with large bodies | [084](bugs/084-a-leak-in-an-objects-fields.md) and [089](bugs/089-blocked-turns-filled-the-room.md) |
| A stack that overflowed left a timer half set | [its file](bugs/half-made-changes.md) |
| A finished turn was given up, and answered twice | [its file](bugs/a-finished-turn-was-given-up.md) |
| A storm of dials, and half a surrogate pair in a call's path | [the first](bugs/a-storm-of-dials.md) and [the second](bugs/half-a-surrogate-pair-in-a-calls-path.md) |
| Silent watchers kept their places, and watchers took the sockets of calls | [the first](bugs/silent-watchers-kept-their-places.md) and [the second](bugs/watchers-took-the-sockets-of-calls.md) |
| A timer at `Long.MAX_VALUE` halted the node | This code does not have the bug, and now has a test of it |

The rest of what it found was in its own lanes, batches, alarms and `Reply.later`, which this code does not have.
