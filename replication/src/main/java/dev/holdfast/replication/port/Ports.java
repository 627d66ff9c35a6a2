package dev.holdfast.replication.port;

/** The world, as one node sees it. */
public record Ports(
    Network network,
    WriteAheadLog log,
    LogArchive archive,
    MarkFile mark,
    Store store,
    Coordinator coordinator,
    CpuGauge cpu) {}
