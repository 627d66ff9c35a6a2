package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.Peer;
import dev.holdfast.replication.cluster.Roster;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.Store;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.RuntimePorts;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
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

  /** From this one on, that frame may go on with a {@link Word}, or with the answer to a cut. */
  private static final int LINK_VERSION_WITH_WORDS = 15;

  /** From this one on, it may go on with what the sender's wall clock shows. */
  private static final int LINK_VERSION_WITH_READINGS = 16;

  private static final int WORD = 0;
  private static final int ANSWER = 1;
  private static final int READING = 2;

  final LogClock clock;
  final Voters voters;
  private final Peer self;
  private final ShardMap map;
  private final RuntimePorts ports;
  private final Network network;
  private @Nullable Uploader uploader;
  private Supplier<Set<NodeId>> members = Set::of;
  private long answeredMillis;
  private final Map<NodeId, Long> toldMillis = new HashMap<>();
  private final Map<NodeId, Peer> greeted = new HashMap<>();

  /** Makes the part of a node that uploads nothing. */
  public ContinuousBackup(Peer self, ShardMap map, Network network, RuntimePorts ports) {
    this.self = self;
    this.map = map;
    this.ports = ports;
    this.network = network;
    clock = new LogClock(ports.clock());
    voters = new Voters(self.node(), map);
    map.onChange(this::onRecord);
  }

  /** Has the node upload. Call it before the node starts. */
  public void uploadTo(Site site, Store store, Supplier<Roster> roster) {
    members = () -> roster.get().members().keySet();
    clock.follow(() -> electorateOf(roster.get()), site.settings());
    clock.stayFrom(site.note().found());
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
            log.wrapWith(upload::wrap);
            head.record(Layout.BACKUP_VERDICT).map(Verdict::read).ifPresent(uploader.watch()::hear);
            uploader.add(upload);
            if (!hasFormat()) {
              log.keepAfter(Long.MAX_VALUE);
            }
          } else if (head.record(Layout.BACKUP_BACKLOG).isPresent()) {
            log.appendBare(Backlog.endingEntry());
          }
        });
    return dated;
  }

  /**
   * Call it before any frame is answered, so that no peer serves a shard by its own clock alone.
   */
  public void greet(Peer peer) {
    if (uploader != null && !peer.equals(greeted.get(peer.node())) && sendReading(peer.node())) {
      greeted.put(peer.node(), peer);
    }
  }

  /** Takes a peer's time, and whatever else it has to say. */
  public void onFrame(NodeId from, byte[] frame) {
    var in = new Decoder(frame);
    in.tag();
    long millis = in.number();
    clock.hear(millis);
    if (!network.speaks(from, LINK_VERSION_WITH_READINGS)
        && network.speaks(from, LINK_VERSION)
        && millis > 0) {
      clock.onReading(from, Eras.dateOf(millis), millis, false);
    }
    if (in.flag()) {
      hurry();
    }
    if (in.hasMore()) {
      switch (in.tag()) {
        case WORD -> onWord(from, in.number(), Word.read(in));
        case ANSWER -> onAnswer(from, in.number(), in.number());
        case READING -> {
          clock.onReading(from, in.number(), millis, in.flag());
          clock.stayFrom(in.hasMore() ? in.number() : 0);
        }
        default -> throw new MalformedException("unknown word on the backup");
      }
    }
  }

  /** The peer may have died. */
  public void onLinkClosed(NodeId peer) {
    greeted.remove(peer);
    if (uploader != null) {
      uploader.watch().forget(peer);
    }
  }

  /** Has the node upload at its full pace for a while, though it has nothing new. */
  private void hurry() {
    if (uploader != null) {
      uploader.hurry();
    }
  }

  /** Does whatever has come due. */
  public void tick(boolean isCutOff, Set<Integer> shortOfDisk) {
    if (uploader != null && hasFormat()) {
      uploader.tick(isCutOff, shortOfDisk);
    }
  }

  /**
   * Hurries, and returns what says whether all that is saved now has been uploaded, or cannot be.
   */
  public BooleanSupplier flush() {
    long nanos = ports.clock().nanos();
    hurry();
    return () -> uploader == null || !hasFormat() || uploader.isDoneWith(nanos);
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

  int peerCount() {
    return members.get().size() - 1;
  }

  int shardOf(ObjectAddress object) {
    return object.shard(map);
  }

  /**
   * Otherwise a node whose clock is behind would hold every restore back by that much.
   *
   * @param cutMillis a moment that the node's voters should confirm, or 0
   */
  void tellPeers(boolean hasWrites, long cutMillis, Word word) {
    byte[] time = timeFrame(hasWrites).toBytes();
    byte[] whole = wordFrame(hasWrites, cutMillis, word);
    byte[] reading = readingFrame();
    for (NodeId peer : members.get()) {
      if (!peer.equals(self.node()) && network.speaks(peer, LINK_VERSION)) {
        if (network.speaks(peer, LINK_VERSION_WITH_READINGS)) {
          network.sendLingering(peer, reading);
        }
        network.sendLingering(peer, network.speaks(peer, LINK_VERSION_WITH_WORDS) ? whole : time);
      }
    }
  }

  private void onWord(NodeId from, long cutMillis, Word word) {
    if (cutMillis != 0 && voters.sumFor(from) != 0) {
      answeredMillis = Math.max(answeredMillis, cutMillis);
      send(
          from,
          timeFrame(false).tag(ANSWER).number(cutMillis).number(voters.sumFor(from)).toBytes());
    }
    if (uploader != null) {
      if (uploader.watch().hear(from, word) && uploader.hasLooked()) {
        send(from, wordFrame(false, 0, uploader.watch().word()));
      }
      uploader.heal(word);
    } else {
      sendReading(from);
    }
  }

  private void onAnswer(NodeId from, long cutMillis, long sum) {
    if (uploader != null) {
      uploader.onAnswer(from, cutMillis, sum);
    }
  }

  /** A new owner whose clock is behind must not date its writes before a confirmed frontier. */
  private void onRecord(ShardMetadata record) {
    Peer owner = record.owner();
    if (voters.learn(record)
        && owner != null
        && !owner.node().equals(self.node())
        && toldMillis.getOrDefault(owner.node(), 0L) < answeredMillis) {
      toldMillis.put(owner.node(), answeredMillis);
      send(owner.node(), timeFrame(false).toBytes());
    }
  }

  private void send(NodeId peer, byte[] frame) {
    if (network.speaks(peer, LINK_VERSION_WITH_WORDS)) {
      network.send(peer, Network.Lane.LIVE, frame);
    }
  }

  private boolean sendReading(NodeId peer) {
    boolean isLinked = network.speaks(peer, LINK_VERSION_WITH_READINGS);
    if (isLinked) {
      network.send(peer, Network.Lane.LIVE, readingFrame());
    }
    return isLinked;
  }

  /** Nodes that are gone have no say, but never are so few left that one clock decides for all. */
  private Set<NodeId> electorateOf(Roster roster) {
    ShardMetadata first = map.record(0);
    if (first == null) {
      return Set.of();
    }
    var nodes = new HashSet<>(first.electors());
    nodes.add(self.node());
    roster.available().forEach(it -> nodes.add(it.node()));
    return nodes;
  }

  private byte[] readingFrame() {
    var _ = clock.now();
    long wallMillis = Math.max(0, ports.clock().wallMillis());
    Encoder out = timeFrame(false).tag(READING).number(wallMillis).flag(clock.isSettled());
    // A node of an earlier link version reads no further.
    return (clock.floorMillis() > clock.last() ? out.number(clock.floorMillis()) : out).toBytes();
  }

  private byte[] wordFrame(boolean hasWrites, long cutMillis, Word word) {
    Encoder out = timeFrame(hasWrites).tag(WORD).number(cutMillis);
    word.write(out);
    return out.toBytes();
  }

  private Encoder timeFrame(boolean hasWrites) {
    return new Encoder().tag(PROTOCOL).number(clock.last()).flag(hasWrites);
  }
}
