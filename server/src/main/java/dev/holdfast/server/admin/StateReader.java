package dev.holdfast.server.admin;

import dev.holdfast.replication.Ownership;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.runtime.node.inspect.StateQuery;
import dev.holdfast.runtime.node.shard.Shards;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.server.backup.Polling;
import dev.holdfast.server.loop.Loop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An owner's side of {@code inspect --state}. It reads the store on a thread of its own, so it
 * takes no turn of the object's, and works while that is stuck or suspended. Like any read it shows
 * every write that was confirmed before it, and none that can still be lost.
 */
record StateReader(Loop loop, Shards shards) implements OwnerRequests.Handler {
  static final byte PROTOCOL = (byte) 248;

  private static final Logger log = LoggerFactory.getLogger(StateReader.class);
  private static final int QUEUED_MAX = 256;

  /** A view of one moment waits for the store's writes, which must hold up no turn. */
  private static final Executor READER =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(QUEUED_MAX),
          Thread.ofPlatform().name("inspect").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  @Override
  public void handle(Decoder request, Consumer<byte[]> answer) {
    StateQuery query = StateQuery.decode(request);
    shards.engineOf(query.object()).ifPresent(shard -> read(shard.objects(), query, answer));
  }

  private void read(ObjectHost host, StateQuery query, Consumer<byte[]> answer) {
    Ownership ownership = host.ownership();
    long confirmed = ownership.committed();
    // G3: an owner that has been deposed would miss its successor's writes.
    long round = ownership.nextRound();
    Polling.until(
            loop,
            host::isFenced,
            () -> ownership.applied() >= confirmed && ownership.confirmedRound() >= round)
        .thenRun(() ->
            host.read(
                store -> CompletableFuture.supplyAsync(() -> rowsOf(query, store), READER),
                reading ->
                    reading.thenAcceptAsync(
                        rows -> rows.filter(_ -> !host.isFenced()).ifPresent(answer), loop)));
  }

  private static Optional<byte[]> rowsOf(StateQuery query, ShardStore store) {
    try {
      return Optional.of(query.read(store));
    } catch (RuntimeException e) {
      log.warn("Could not read {} for an operator", query.object(), e);
      return Optional.empty();
    }
  }
}
