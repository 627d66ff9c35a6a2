package dev.holdfast.replication.cluster;

import java.util.List;

/**
 * What a starting node learns from the coordinator, before it answers any peer.
 *
 * @param previousRun the run that registered before this one, or 0 if this is the name's first
 * @param markedRun the run whose mark may prove the disk, as no later one has answered a peer, or 0
 * @param isNew no earlier run of this name has answered a peer, however many have registered
 * @param records read fresh after registering (D1): of every shard that has this node among its
 *     members, and of every shard that its disk holds
 */
public record Registration(
    Peer self,
    long previousRun,
    long markedRun,
    boolean isNew,
    Generation generation,
    int shardCount,
    Roster roster,
    List<ShardMetadata> records) {}
