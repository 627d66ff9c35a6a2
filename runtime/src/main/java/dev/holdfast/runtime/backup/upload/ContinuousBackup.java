package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Head;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in the cluster's continuous backup. Every node passes times on, so that one which
 * uploads nothing breaks no moment's consistency. For the loop only.
 */
public final class ContinuousBackup {
  /** The first byte of the frame that tells a peer the time. */
  public static final int PROTOCOL = 20;

  /** The first that has marks and that frame. */
  public static final int LINK_VERSION = 14;

  final LogClock clock;
  private final Peer self;
  private final ShardMap map;
  private final RuntimePorts ports;
  private @Nullable Uploader uploader;
  private Consumer<byte[]> toPeers = _ -> {};

  /** Makes the part of a node that uploads nothing. */
  public ContinuousBackup(Peer self, ShardMap map, RuntimePorts ports) {
    this.self = self;
    this.map = map;
    this.ports = ports;
    clock = new LogClock(ports.clock());
  }

  /** Has the node upload. Call it before the node starts. */
  public void uploadTo(Site site, Store store, Consumer<byte[]> toPeers) {
    this.toPeers = toPeers;
    clock.followWall();
    // Each has a new id, or an emptied folder could get the one that it had before.
    Supplier<Marker> marker =
        () ->
            new Marker(
                Marker.LAYOUT, site.cluster(), map.shardCount(), ports.random().nextLong() | 1);
    uploader = new Uploader(this, site, marker, store, ports);
  }

  /** Takes up a shard that is about to be served. {@code timeline} is as in {@link Claim}. */
  public DatedShard open(Ownership ownership, Head head, long timeline) {
    var dated = new DatedShard(this, ownership, head);
    ownership
        .log()
        .ifPresent(log -> {
          log.prefaceWith(dated::preface);
          if (uploader != null) {
            var upload = new ShardUpload(uploader, ownership, log, dated, head, timeline);
            dated.uploadBy(upload);
            uploader.add(upload);
            if (!hasFormat()) {
              log.keepAfter(Long.MAX_VALUE);
            }
          }
        });
    return dated;
  }

  /** Takes a peer's time, and its word on whether it has writes to upload. */
  public void onFrame(byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    clock.hear(in.number());
    if (in.flag()) {
      hurry();
    }
  }

  /** Has the node upload at its full pace for a while, though it has nothing new. */
  public void hurry() {
    if (uploader != null) {
      uploader.hurry();
    }
  }

  /** Does whatever has come due. */
  public void tick(boolean isCutOff) {
    if (uploader != null && hasFormat()) {
      uploader.tick(isCutOff);
    }
  }

  /** Returns how long the next tick may wait. */
  public long nanosUntilTick() {
    return uploader == null || !hasFormat() ? Long.MAX_VALUE : uploader.nanosUntilDue();
  }

  /** Returns how the uploads are doing, if the node makes any. */
  public Optional<BackupStanding> standing() {
    return Optional.ofNullable(uploader)
        .map(Uploader::standing)
        .map(it ->
            hasFormat()
                ? it
                : new BackupStanding(
                    0, it.lagMillis(), 0, 0, "it begins after holdfast finish-upgrade"));
  }

  /** Returns whether the cluster has switched on the format that uploads need. */
  public boolean hasFormat() {
    return format() >= Mark.FIRST_FORMAT;
  }

  int format() {
    return ports.format().getAsInt();
  }

  Peer self() {
    return self;
  }

  int shardOf(ObjectAddress object) {
    return object.shard(map);
  }

  /** Otherwise a node whose clock is behind would hold every restore back by that much. */
  void tellPeers(boolean hasWrites) {
    toPeers.accept(new Encoder().tag(PROTOCOL).number(clock.last()).flag(hasWrites).toBytes());
  }
}
