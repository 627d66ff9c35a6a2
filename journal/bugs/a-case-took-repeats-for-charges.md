# A case took repeats for charges, and reported approved holds as expired

**The case was wrong. Its corrected form cannot be staged,** so on real nodes today's code is not proved to wait out a full socket. `MisbehavingServiceTest` and `TransitTest` test that wait.

**How it showed.** In a rerun on a crowded machine, [the case of the full socket](approvals-expire-behind-a-full-socket.md) reported that 11 of 20 approved holds had expired. Other reruns said that its charges did not come.

**Cause.** The case sells 5,000 holds on one pipelined connection, and its provider keeps their charges unanswered. Since [a pipelined change is served alone](large-replies-and-pipelines.md), that sale takes 4 to 24 s on a crowded machine, where it took 1 to 3.
After 10 s the first attempts time out. The node then rightly takes the provider to be down, and sends 50 attempts a second, half of them repeats.
The case only counted attempts. So it either waited in vain, or took repeats for the twenty charges that it was to judge, and approved only those few that had come.

**Evidence.** The failed round wrote 297,714 bytes, which is 5,046 approvals for 5,020 holds, so it had repeats. It kept no names, so the rest is an inference.
We then drew the sale out to 11.5 s, and noted each approval's hold. The case reported 18 of 20 as expired after their approval. It had approved two, and both were paid.

**Fix.** The case waits for each charge by its hold's name, and sells its crowd on 16 connections. All six rounds then paid every hold. With the sale on one connection, 965d927b still expired holds whose charges had all come.

**That fix did not pass its review.** An independent reader asked whether it still finds the bug. With 16 connections, 965d927b also paid every hold in six rounds, on crowded cores. So the case has one connection again, and keeps the names.
In one run of each, 965d927b then paid two rounds and could not stage a third, and d131ed73 could stage none.
On eight cores in place of four, that form found the bug at 965d927b, in one round of six. At d131ed73 it again could not be staged.

**Wrong guesses.** We suspected [a limit on streams](../too-many-resets.md), and then the pacing of calls. The search did find [a real gap](one-stalled-thread-made-holds-late.md) in the wait for a full socket.
