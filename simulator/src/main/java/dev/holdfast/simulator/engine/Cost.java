package dev.holdfast.simulator.engine;

/** What one paid hold costs the engine, on average. */
record Cost(
    double workerMicros,
    double loopMicros,
    double callsMicros,
    double garbageBytes,
    double loggedBytes,
    double entries,
    double storeReads) {}
