package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.Bucket;
import dev.holdfast.runtime.backup.file.Compression;
import dev.holdfast.runtime.backup.file.LogName;
import dev.holdfast.runtime.backup.file.Marker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongFunction;

/**
 * One cluster's continuous backup, opened for reading.
 *
 * @param threads runs reads ahead of their use. It may run them inline.
 */
public record Archive(Bucket bucket, Marker marker, Compression compression, Executor threads) {
  /** So much is read ahead of its use, or else one item. */
  static final int AHEAD_BYTES = 24 << 20;

  /** Reads one thing from the bucket. */
  public interface Read<T, R> {
    /** Returns what was read for an item. */
    R of(T item) throws IOException;
  }

  /** Takes what was read. */
  public interface Use<T, R> {
    /** Is called for each item in turn, on the caller's thread. */
    void accept(T item, R result) throws IOException;
  }

  /** Reads for up to {@code ahead} items at once, and uses the results in order. */
  public <T, R> void readAll(List<T> items, int ahead, Read<T, R> read, Use<T, R> use)
      throws IOException {
    readAll(items, ahead, _ -> 0, read, use);
  }

  /** The same for results that may be large. {@code bytes} says how large, before they are read. */
  public <T, R> void readAll(
      List<T> items, int ahead, ToLongFunction<T> bytes, Read<T, R> read, Use<T, R> use)
      throws IOException {
    var underWay = new ArrayDeque<FutureTask<R>>();
    long heldBytes = 0;
    for (int used = 0; used < items.size(); used++) {
      while (underWay.size() < ahead && used + underWay.size() < items.size()) {
        T item = items.get(used + underWay.size());
        if (!underWay.isEmpty() && heldBytes + bytes.applyAsLong(item) > AHEAD_BYTES) {
          break;
        }
        heldBytes += bytes.applyAsLong(item);
        underWay.add(new FutureTask<>(() -> read.of(item)));
        threads.execute(underWay.getLast());
      }
      use.accept(items.get(used), resultOf(underWay.remove()));
      heldBytes -= bytes.applyAsLong(items.get(used));
    }
  }

  /** Returns the folders of this backup's runs. */
  List<String> runs() throws IOException {
    return bucket.folders(LogName.FOLDER).stream()
        .filter(run -> run.endsWith(marker.suffix()))
        .sorted()
        .toList();
  }

  private static <R> R resultOf(FutureTask<R> task) throws IOException {
    try {
      return task.get();
    } catch (InterruptedException _) {

      throw new InterruptedIOException();
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(failure);
      }
    }
  }
}
