package dev.holdfast.runtime.work.message;

import dev.holdfast.runtime.backup.upload.DatedShard;
import dev.holdfast.runtime.backup.upload.Mark;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.object.turn.Turn;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.StoppedObject;
import dev.holdfast.runtime.queue.Lane;
import dev.holdfast.runtime.queue.ObjectQueues;
import dev.holdfast.runtime.queue.QueueConsumer;
import dev.holdfast.runtime.queue.SendBudget;
import dev.holdfast.runtime.queue.ShardQueues;
import dev.holdfast.runtime.routing.Forwarder;
import dev.holdfast.runtime.routing.Invocation;
import dev.holdfast.runtime.routing.Outcome;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the messages of one shard's objects share, for one ownership: their way out, and their
 * backlog. For the loop, but where a method says otherwise.
 */
public final class ShardMessages implements QueueConsumer.Factory {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMessages.class);

  private final ObjectHost host;
  private final SendBudget sendBudget;
  private final MessageDispatcher dispatcher;
  private final MessageBacklog backlog;
  private final DatedShard dated;

  /** Makes the messages of a shard. */
  public ShardMessages(
      ObjectHost host,
      ShardQueues queues,
      Forwarder forwarder,
      NodeMessages node,
      DatedShard dated) {
    this.dated = dated;
    this.host = host;
    sendBudget = node.sendBudget;
    dispatcher = new MessageDispatcher(host, forwarder, node, dated);
    backlog =
        new MessageBacklog(
            host.limits().messageBacklog(), queues.tallyOf(sendBudget.destination()));
  }

  /** Returns whether the object whose turn it is has sent so much that its timers must wait. */
  public static boolean isResting(Turn turn) {
    return MessageLane.isResting(turn);
  }

  @Override
  public SendBudget sendBudgetOf(ObjectAddress object, Lane lane) {
    return sendBudget;
  }

  @Override
  public QueueConsumer open(ObjectQueues object, Lane lane, SendBudget sendBudget) {
    return new MessageLane(object, lane, sendBudget, this);
  }

  /** Notes a message that has come, and returns the way for its outcome. */
  public Consumer<Outcome> onDelivery(Invocation.Delivery delivery, Consumer<Outcome> done) {
    if (delivery.mark() != null) {
      dated.hear(delivery.mark(), delivery.envelope().sender());
    }
    return outcome -> {
      Mark mark = outcome == Outcome.Receipt.ACCEPTED ? dated.mark() : null;
      done.accept(mark == null ? outcome : new Outcome.Accepted(mark));
    };
  }

  /** Does whatever has come due. */
  public void tick(long nowNanos) {
    dispatcher.tick(nowNanos);
    backlog.tick(nowNanos);
  }

  /** Returns whether no message or receipt is on its way. */
  public boolean isAtRest() {
    return dispatcher.isAtRest();
  }

  /** Returns whether any message or receipt waits for company. */
  public boolean isGathering() {
    return dispatcher.isGathering();
  }

  /** Tells the senders of the outcomes that have come. */
  public void flush() {
    dispatcher.flush();
  }

  /** For a backup: neither sends a message nor takes a receipt until {@link #resume}. */
  public void hold() {
    dispatcher.hold();
  }

  /** Ends one {@link #hold}. */
  public void resume() {
    dispatcher.resume();
  }

  /** Returns the objects whose writes are refused because their messages fill the backlog. */
  public Stream<StoppedObject> backlogged(long nowNanos) {
    return backlog.refused(nowNanos);
  }

  void suspendRunaway(ObjectAddress object) {
    LOG.error("{} sends itself messages far faster than it handles them", object);
    host.soon(() -> host.quarantine().suspend(object));
  }

  MessageDispatcher dispatcher() {
    return dispatcher;
  }

  MessageBacklog backlog() {
    return backlog;
  }

  /** For any thread. */
  long nanos() {
    return host.ports().clock().nanos();
  }
}
