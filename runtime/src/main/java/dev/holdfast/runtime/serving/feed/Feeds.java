package dev.holdfast.runtime.serving.feed;

import dev.holdfast.api.Feed;
import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.replication.cluster.ShardMetadata;
import dev.holdfast.replication.port.Network;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.Clock;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.port.TimeLimit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** One node's part in every feed, as an owner and as a relay. Use it only on the loop. */
public final class Feeds {
  /** The first byte of a feed's frames. */
  public static final int PROTOCOL = 2;

  private static final long SWEEP_NANOS = 100_000_000;
  private static final int SMALL_VIEW_BYTES = 32 << 10;

  private final NodeId self;
  private final LongSupplier build;
  private final ShardMap map;
  private final Network network;
  private final Clock clock;
  private final BiConsumer<ObjectRequest, Consumer<Response>> submit;
  private final long viewBytesMax;
  private final int fanOut;
  private final TimeLimit timeLimit;
  private final Subscribers subscribers;
  private final Map<Topic, Subscription> subscriptions = new LinkedHashMap<>();
  private final Set<Topic> stirred = new LinkedHashSet<>();
  private final List<Subscription> ownerless = new ArrayList<>(); // as of the last sweep
  private final BitSet movedShards = new BitSet();
  private long sweepAtNanos;
  private long viewBytes;

  /**
   * {@code build} gives the fingerprint of the application. {@code submit} carries a request to its
   * object's owner, wherever that is. Beyond {@code viewBytesMax} in views, only small topics are
   * taken on, and at twice as much the largest are ended. No push is sent to more than {@code
   * fanOut} nodes.
   */
  public Feeds(
      NodeId self,
      LongSupplier build,
      ShardMap map,
      Network network,
      Clock clock,
      BiConsumer<ObjectRequest, Consumer<Response>> submit,
      long viewBytesMax,
      int fanOut,
      TimeLimit timeLimit) {
    this.timeLimit = timeLimit;
    this.fanOut = fanOut;
    this.viewBytesMax = viewBytesMax;
    this.self = self;
    this.build = build;
    this.map = map;
    this.network = network;
    this.clock = clock;
    this.submit = submit;
    subscribers = new Subscribers(self, fanOut, clock, this::send);
    sweepAtNanos = clock.nanos();
    map.onChange(this::onRecord);
  }

  /** Returns where this node's objects publish. */
  public Subscribers subscribers() {
    return subscribers;
  }

  /** Asks to watch an object's feed through this node. {@code feed} gives its newest load. */
  public void watch(ObjectAddress object, Supplier<Feed<?, ?>> feed, Joiner joiner) {
    join(new Topic(object, feed.get().name()), new Encoding(feed, timeLimit), joiner);
  }

  /** Returns whether anyone watches anything through this node. */
  public boolean hasWatchers() {
    return !subscriptions.isEmpty();
  }

  /** Returns roughly how much memory the watchers' views take. */
  long viewBytes() {
    return viewBytes;
  }

  /** Sends every watcher and joiner away, to look for a node that can keep them up to date. */
  public void dismissAll() {
    subscriptions.values().forEach(Subscription::dismiss);
  }

  /**
   * Does the same for each topic whose owner has long been silent, if this node {@code
   * isCutOffFrom} its shard. The object may well be changing out of this node's sight. A shard that
   * is in touch and only lacks an owner changes nothing, so its watchers stay.
   */
  public void dismissStranded(IntPredicate isCutOffFrom) {
    for (Subscription subscription : ownerless) {
      if (isCutOffFrom.test(subscription.mirror().topic().object().shard(map))) {
        subscription.dismiss();
      }
    }
    ownerless.clear();
  }

  /** Takes a frame whose first byte is {@link #PROTOCOL}. */
  public void onFrame(byte[] frame) {
    onHop(Hop.read(frame));
  }

  /** Pushes and probes leave once a tick, so that neither grows with the rate of what it serves. */
  public void tick() {
    long now = clock.nanos();
    subscribers.send();
    if (now - sweepAtNanos >= 0) {
      sweep(now);
    }
    List<Topic> topics = new ArrayList<>(stirred);
    stirred.clear();
    for (Topic topic : topics) {
      Subscription subscription = subscriptions.get(topic);
      if (subscription != null && subscription.shouldProbe(now)) {
        probe(topic, subscription, now);
      } else if (subscription != null
          && (subscription.isBehind() || !subscription.joiners().isEmpty())) {
        stirred.add(topic);
      }
    }
  }

  private void join(Topic topic, Encoding encoding, Joiner joiner) {
    Subscription subscription = subscriptions.get(topic);
    if (subscription == null) {
      if (!hasRoomFor(0)) {
        joiner.refused(Problems.OVERLOADED);
        return;
      }
      subscription =
          new Subscription(new Mirror(topic, encoding, viewBytesMax), build, clock.nanos());
      subscriptions.put(topic, subscription);
      viewBytes += subscription.weightBytes();
    }
    subscription.joiners().add(joiner, clock.nanos());
    stirred.add(topic);
  }

  private void probe(Topic topic, Subscription subscription, long now) {
    submit.accept(
        subscription.beginProbe(self, now).toRequest(topic),
        response -> {
          takeAnswer(subscription, response);
          stirred.add(topic);
          if (subscription.mirror().hasEnded()) {
            drop(topic, subscription);
          }
        });
  }

  /** A view's size is known only now, and any number of topics may have been taken on meanwhile. */
  private void takeAnswer(Subscription subscription, Response response) {
    Mirror mirror = subscription.mirror();
    long bytesBefore = subscription.weightBytes();
    if (mirror.viewBytes() == 0 && !hasRoomFor(sizeOf(response))) {
      subscription.onAnswer(Problems.OVERLOADED, clock.nanos());
      mirror.end();
    } else {
      subscription.onAnswer(response, clock.nanos());
      viewBytes += subscription.weightBytes() - bytesBefore;
    }
  }

  /** A view that is small as it is sent may be large once it is decoded. */
  private static long sizeOf(Response response) {
    long decodedBytes =
        response.status() == Probe.Answer.STATUS ? Probe.Answer.read(response).decodedBytes() : 0;
    return Math.max(response.body().length, decodedBytes / Mirror.HELD_BYTES_PER_VIEW_BYTE);
  }

  /** Small views have a reserve, so that a few watchers of large ones cannot shut out the rest. */
  private boolean hasRoomFor(long bytes) {
    return viewBytes <= viewBytesMax + (bytes <= SMALL_VIEW_BYTES ? viewBytesMax / 2 : 0);
  }

  private void send(NodeId relay, Hop hop) {
    if (relay.equals(self)) {
      onHop(hop);
    } else {
      network.send(relay, Network.Lane.LIVE, hop.toFrame());
    }
  }

  /** A node passes pushes on even if its own watchers have left. */
  private void onHop(Hop hop) {
    hop.passOn(fanOut, this::send);
    Push push = hop.push();
    Subscription subscription = subscriptions.get(push.topic());
    if (subscription != null) {
      subscription.onPush(push, hop.direct(), clock.nanos());
      if (subscription.isBehind()) {
        stirred.add(push.topic());
      }
    }
  }

  /** A new owner knows of no relays, and the sooner it does, the less the watchers wait. */
  private void onRecord(ShardMetadata record) {
    movedShards.set(record.shard());
  }

  private void sweep(long now) {
    sweepAtNanos = now + SWEEP_NANOS;
    subscribers.forgetLapsed();
    viewBytes = 0;
    ownerless.clear();
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      Topic topic = subscription.mirror().topic();
      if (subscription.isAbandoned(now) || subscription.mirror().hasEnded()) {
        drop(topic, subscription);
        continue;
      }
      viewBytes += subscription.weightBytes();
      if (!movedShards.isEmpty() && movedShards.get(topic.object().shard(map))) {
        subscription.probeSoon(now);
      }
      subscription.noticeUselessCopy();
      if (subscription.shouldProbe(now)) {
        stirred.add(topic);
      }
      if (subscription.hasLostOwner(now)) {
        ownerless.add(subscription);
      }
    }
    movedShards.clear();
    if (viewBytes > 2 * viewBytesMax) {
      endLargest();
    }
  }

  /**
   * Topics grow after they have been taken on, by their changes. The very largest is spared, since
   * one view may be larger than the whole bound, and it would only be fetched again.
   */
  private void endLargest() {
    record Weighed(Mirror mirror, long bytes) {}
    List<Weighed> largestFirst =
        subscriptions.values().stream()
            .map(it -> new Weighed(it.mirror(), it.weightBytes()))
            .sorted(Comparator.comparingLong(Weighed::bytes).reversed())
            .toList();
    long excess = viewBytes - largestFirst.getFirst().bytes - viewBytesMax;
    for (int i = 1; i < largestFirst.size() && excess > 0; i++) {
      largestFirst.get(i).mirror.end();
      excess -= largestFirst.get(i).bytes;
    }
  }

  /** Those who were waiting start afresh. */
  private void drop(Topic topic, Subscription subscription) {
    subscriptions.remove(topic, subscription);
    Encoding encoding = subscription.mirror().encoding();
    subscription.joiners().takeAll().forEach(joiner -> join(topic, encoding, joiner));
  }
}
