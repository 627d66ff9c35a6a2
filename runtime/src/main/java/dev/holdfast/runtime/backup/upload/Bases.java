package dev.holdfast.runtime.backup.upload;

import dev.holdfast.replication.log.ChangeReader;
import dev.holdfast.replication.port.Store;
import dev.holdfast.runtime.backup.file.Base;
import dev.holdfast.runtime.backup.file.Marker;
import dev.holdfast.runtime.backup.file.Sealed;
import dev.holdfast.runtime.state.Layout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the bases of a node's shards, one file at a time, from exports of the store. Writes go on
 * meanwhile. For the loop only.
 */
final class Bases {
  /** An export waits for the store's next drain, so some are opened together. */
  private static final int OPEN_MAX = 16;

  /** An export keeps the store from freeing disk, so large shards have theirs in turn. */
  private static final long OPEN_BYTES_MAX = 256 << 20;

  private static final long NANOS_PER_BYTE = 1_000_000_000 / (16 << 20);
  private static final int ATTEMPTS_MAX = 5;

  private final Store store;
  private final Site site;
  private final Errands errands;
  private final LogClock clock;
  private final Consumer<ShardUpload> onBased;

  /** Those that cannot be restored go before the others. */
  private final SequencedSet<ShardUpload> lacking = new LinkedHashSet<>();

  private final SequencedSet<ShardUpload> aged = new LinkedHashSet<>();
  private final Deque<Making> open = new ArrayDeque<>();
  private int working;
  private long pauseNanos;
  private long dueNanos;
  private long uploadedBytes;
  private String failure = "";

  private record Sent(int bytes, int rowBytes, boolean isLast) {}

  private static final class Making {
    final ShardUpload shard;
    final long breaks;
    final Ledger atStart;
    final Store.Export export;
    Base base;
    Store.@Nullable Part part;
    int attempts;

    Making(ShardUpload shard, long breaks, Ledger atStart, Store.Export export, long millis) {
      this.shard = shard;
      this.breaks = breaks;
      this.atStart = atStart;
      this.export = export;
      base = new Base(shard.beginning().epoch(), export.through().position(), millis, 0, 0);
    }

    boolean isUseless() {
      return shard.breaks() != breaks;
    }
  }

  Bases(Store store, Site site, Errands errands, LogClock clock, Consumer<ShardUpload> onBased) {
    this.store = store;
    this.site = site;
    this.errands = errands;
    this.clock = clock;
    this.onBased = onBased;
  }

  void want(ShardUpload shard) {
    if (shard.ledger().isBroken()) {
      aged.remove(shard);
      lacking.add(shard);
    } else {
      aged.add(shard);
    }
  }

  void forget(ShardUpload shard) {
    lacking.remove(shard);
    aged.remove(shard);
  }

  int lacking() {
    return lacking.size();
  }

  long uploadedBytes() {
    return uploadedBytes;
  }

  String failure() {
    return hasWork() ? failure : "";
  }

  boolean hasWork() {
    return !lacking.isEmpty() || !aged.isEmpty() || !open.isEmpty();
  }

  /**
   * Lets go of the exports, which would keep the store from freeing disk while the bucket is away.
   */
  void abandon() {
    while (working == 0 && !open.isEmpty()) {
      open.remove().export.close();
    }
  }

  void tick(Marker backup, long nowNanos) {
    if (pauseNanos > 0) {
      dueNanos = nowNanos + pauseNanos;
      pauseNanos = 0;
    }
    if (working > 0 || !hasWork() || (dueNanos != 0 && nowNanos < dueNanos)) {
      return;
    }
    if (open.isEmpty()) {
      openSome();
    } else {
      step(backup);
    }
  }

  private void openSome() {
    List<ShardUpload> next =
        Stream.concat(lacking.stream(), aged.stream()).limit(OPEN_MAX).toList();
    long bytes = 0;
    for (ShardUpload shard : next) {
      Ledger atStart = shard.ledger();
      long breaks = shard.breaks();
      working++;
      store.export(
          shard.shard(),
          export -> {
            working--;
            open.add(new Making(shard, breaks, atStart, export, clock.now()));
          });
      bytes += atStart.base() == null ? 0 : atStart.base().bytes();
      if (bytes > OPEN_BYTES_MAX) {
        return;
      }
    }
  }

  private void step(Marker backup) {
    Making making = open.element();
    if (making.isUseless()) {
      open.remove().export.close();
      return;
    }
    working++;
    if (making.part != null) {
      send(making, making.part, backup);
    } else {
      making.export.read(site.settings().fileBytes() / 2, part -> send(making, part, backup));
    }
  }

  private void send(Making making, Store.Part part, Marker backup) {
    making.part = part;
    String name = making.base.nameOf(backup, making.shard.shard(), making.base.parts());
    errands.run(
        () -> {
          byte[] puts = site.toPuts().apply(part.rows());
          int length = lengthBeforeBacklog(puts);
          byte[] bytes = Sealed.seal(name, Arrays.copyOf(puts, length), site.compression());
          site.bucket().put(name, bytes);
          boolean isCut = length < puts.length;
          return new Sent(
              bytes.length, isCut ? length : part.rows().length, isCut || part.isLast());
        },
        sent -> onSent(making, sent),
        why -> {
          working--;
          failure = why;
          pauseNanos = 2 * site.settings().periodNanos();
          if (++making.attempts == ATTEMPTS_MAX) {
            abandon();
          }
        });
  }

  /** The backlog's rows come last, and belong in no base. */
  private static int lengthBeforeBacklog(byte[] puts) {
    int length = 0;
    for (var put = new ChangeReader(puts);
        put.next() && put.key()[0] != Layout.UNSENT.bytes()[0]; ) {
      length = put.valueStart() + put.valueLength();
    }
    return length;
  }

  private void onSent(Making making, Sent sent) {
    working--;
    uploadedBytes += sent.bytes;
    failure = "";
    pauseNanos = NANOS_PER_BYTE * sent.rowBytes;
    making.part = null;
    making.attempts = 0;
    making.base = making.base.plus(sent.rowBytes);
    if (sent.isLast) {
      open.remove().export.close();
      if (!making.isUseless()) {
        forget(making.shard);
        making.shard.onBased(making.base, making.atStart);
        onBased.accept(making.shard);
      }
    }
  }
}
