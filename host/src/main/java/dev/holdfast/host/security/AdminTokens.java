package dev.holdfast.host.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that open the admin port. Their file is read each time, so a change holds at once. */
public final class AdminTokens {
  /** So the tokens that hold during a rewrite are those that the file had last. */
  public static final Duration BETWEEN_READS = Duration.ofMillis(250);

  private static final Logger log = LoggerFactory.getLogger(AdminTokens.class);
  private static final long REWRITE_NANOS_MAX = Duration.ofSeconds(30).toNanos();

  private final Credentials credentials;
  private final LongSupplier nanos;
  private volatile List<String> lastRead;
  private boolean unreadable;
  private long readAtNanos;

  public AdminTokens(Credentials credentials) throws IOException {
    this(credentials, System::nanoTime);
  }

  AdminTokens(Credentials credentials, LongSupplier nanos) throws IOException {
    this.credentials = credentials;
    this.nanos = nanos;
    readAtNanos = nanos.getAsLong();
    credentials.token(); // Warns if others can read the file.
    lastRead = credentials.tokens();
  }

  /** The one that commands send. */
  public String first() {
    read();
    return lastRead.getFirst();
  }

  /** The comparison takes as long for a near miss as for a wild one. */
  public boolean accepts(String given) {
    return current().stream()
        .anyMatch(it -> MessageDigest.isEqual(it.getBytes(UTF_8), given.getBytes(UTF_8)));
  }

  /** Reads the file. A node does so every {@link #BETWEEN_READS}, though nobody asks. */
  public synchronized void read() {
    try {
      long beforeNanos = nanos.getAsLong();
      lastRead = credentials.tokens();
      readAtNanos = beforeNanos;
      unreadable = false;
    } catch (IOException e) {
      if (!unreadable) {
        log.warn("The admin tokens lapse: {}", e.getMessage());
      }
      unreadable = true;
    }
  }

  /**
   * A file that is being rewritten must not shut the operator out. One that stays empty or missing
   * admits nobody, however often it is touched.
   */
  private synchronized List<String> current() {
    read();
    return unreadable && nanos.getAsLong() - readAtNanos >= REWRITE_NANOS_MAX
        ? List.of()
        : lastRead;
  }
}
