package dev.holdfast.runtime.port;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * The world as the runtime sees it, beyond what it shares with replication.
 *
 * @param loop runs a task on the loop, later and never inline, and then lets the node flush. Any
 *     thread may post to it, and tasks run in the order of posting. If a task throws, the node must
 *     stop.
 * @param workers runs turns and reads of the store, never inline. A task may block or never end, so
 *     a real pool must not let that hold up other tasks. The runtime gives it at most one task for
 *     each object, and a few for each shard. If a task throws, the node must stop.
 * @param random used only on the loop. Idempotency keys are made from it, so no two runs of any
 *     nodes may have the same sequence.
 * @param workersSpin whether so many turns are stuck and using a core that no more should join
 *     them. Workers ask.
 * @param allocatedBytes how much heap the calling thread has ever allocated, garbage included
 * @param heapShortages how often the heap has needed all instances back, since it had all but run
 *     out or their classes were replaced. Any thread may ask, in every turn.
 * @param format the newest stored format that every node can read. It never falls, and any thread
 *     may ask.
 */
public record RuntimePorts(
    Executor loop,
    Executor workers,
    Clock clock,
    RandomGenerator random,
    CallTransport calls,
    RuntimeMetrics metrics,
    TimeLimit timeLimit,
    BooleanSupplier workersSpin,
    LongSupplier allocatedBytes,
    IntSupplier heapShortages,
    IntSupplier format) {}
