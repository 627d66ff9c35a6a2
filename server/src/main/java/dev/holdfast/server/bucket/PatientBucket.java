package dev.holdfast.server.bucket;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads from a bucket, and waits for as long as that is away. */
public final class PatientBucket implements OpenBucket {
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final OpenBucket bucket;
  private final Consumer<String> notes;
  private final AtomicBoolean isAway = new AtomicBoolean();

  private interface Read<T> {
    T run() throws IOException;
  }

  /** {@code notes} hears of each outage once. */
  public PatientBucket(OpenBucket bucket, Consumer<String> notes) {
    this.bucket = bucket;
    this.notes = notes;
  }

  @Override
  public void put(String name, byte[] bytes) throws IOException {
    bucket.put(name, bytes);
  }

  @Override
  public void putIfAbsent(String name, byte[] bytes) throws IOException {
    bucket.putIfAbsent(name, bytes);
  }

  @Override
  public byte @Nullable [] get(String name, long offset, int length) throws IOException {
    return insist(() -> Optional.ofNullable(bucket.get(name, offset, length))).orElse(null);
  }

  @Override
  public List<String> list(String folder, String after) throws IOException {
    return insist(() -> bucket.list(folder, after));
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    return insist(() -> bucket.folders(folder));
  }

  @Override
  public void delete(List<String> names) throws IOException {
    bucket.delete(names);
  }

  @Override
  public void close() {
    bucket.close();
  }

  private <T> T insist(Read<T> read) throws InterruptedIOException {
    while (true) {
      try {
        T result = read.run();
        if (isAway.getAndSet(false)) {
          notes.accept("The backup can be read again.");
        }
        return result;
      } catch (IOException failure) {
        if (!isAway.getAndSet(true)) {
          notes.accept("Waiting for the backup: " + failure.getMessage());
        }
      }
      try {
        Thread.sleep(PAUSE);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
