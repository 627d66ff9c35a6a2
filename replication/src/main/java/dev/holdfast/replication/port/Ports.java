package dev.holdfast.replication.port;

/** The world, as one node sees it. */
public record Ports(
    Network network,
    WriteAheadLog log,
    MarkFile mark,
    Store store,
    LogArchive archive,
    Coordinator coordinator,
    Sideline sideline) {}
