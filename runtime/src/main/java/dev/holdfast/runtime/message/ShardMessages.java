package dev.holdfast.runtime.message;

import dev.holdfast.runtime.forward.Forwarder;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.Outlet;
import dev.holdfast.runtime.queue.Runner;
import dev.holdfast.runtime.queue.ShardQueues;
import dev.holdfast.runtime.turn.ObjectHost;
import dev.holdfast.runtime.turn.Turn;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the messages of one shard's objects share, for one ownership: their way out, and their
 * backlog. For the loop, but where a method says otherwise.
 */
public final class ShardMessages implements Runner.Factory {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMessages.class);

  private final ObjectHost host;
  private final Outlet outlet;
  private final Carrier carrier;
  private final MessageBacklog backlog;

  /** Makes the messages of a shard. */
  public ShardMessages(
      ObjectHost host, ShardQueues queues, Forwarder forwarder, NodeMessages node) {
    this.host = host;
    outlet = node.outlet;
    carrier = new Carrier(host, forwarder, node);
    backlog =
        new MessageBacklog(host.limits().messageBacklog(), queues.tallyOf(outlet.destination()));
  }

  /** Returns whether the object whose turn it is has sent so much that its timers must wait. */
  public static boolean isResting(Turn turn) {
    return MessageLane.isResting(turn);
  }

  @Override
  public Outlet outletOf(ObjectAddress object, Lane lane) {
    return outlet;
  }

  @Override
  public Runner open(ObjectQueues object, Lane lane, Outlet outlet) {
    return new MessageLane(object, lane, outlet, this);
  }

  /** Does whatever has come due. */
  public void tick(long nowNanos) {
    carrier.tick(nowNanos);
    backlog.tick(nowNanos);
  }

  /** Returns whether any message or receipt waits for company. */
  public boolean isGathering() {
    return carrier.isGathering();
  }

  /** Tells the senders of the outcomes that have come. */
  public void flush() {
    carrier.flush();
  }

  /** For a backup: neither sends a message nor takes a receipt until {@link #resume}. */
  public void hold() {
    carrier.hold();
  }

  /** Ends one {@link #hold}. */
  public void resume() {
    carrier.resume();
  }

  /** Returns the objects whose writes are refused because their messages fill the backlog. */
  public Stream<StoppedObject> backlogged(long nowNanos) {
    return backlog.refused(nowNanos);
  }

  void suspendRunaway(ObjectAddress object) {
    LOG.error("{} sends itself messages far faster than it handles them", object);
    host.soon(() -> host.quarantine().suspend(object));
  }

  Carrier carrier() {
    return carrier;
  }

  MessageBacklog backlog() {
    return backlog;
  }

  /** For any thread. */
  long nanos() {
    return host.ports().clock().nanos();
  }
}
