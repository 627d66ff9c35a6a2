package dev.holdfast.host.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that open the admin port. Their file is read each time, so a change holds at once. */
public final class AdminTokens {
  private static final Logger log = LoggerFactory.getLogger(AdminTokens.class);
  private static final long REWRITE_MILLIS_MAX = 30_000;

  private final Credentials credentials;
  private volatile List<String> lastRead;
  private boolean unreadable;
  private boolean hasLapsed;

  public AdminTokens(Credentials credentials) throws IOException {
    this.credentials = credentials;
    credentials.token(); // Warns if others can read the file.
    lastRead = credentials.tokens();
  }

  /** The one that commands send. */
  public String first() {
    var _ = current();
    return lastRead.getFirst();
  }

  /** The comparison takes as long for a near miss as for a wild one. */
  public boolean accepts(String given) {
    return current().stream()
        .anyMatch(it -> MessageDigest.isEqual(it.getBytes(UTF_8), given.getBytes(UTF_8)));
  }

  /**
   * A file that is being rewritten must not shut the operator out. One that stays empty or missing
   * admits nobody.
   */
  private synchronized List<String> current() {
    try {
      lastRead = credentials.tokens();
      unreadable = false;
    } catch (IOException e) {
      if (!unreadable) {
        log.warn("The admin tokens lapse: {}", e.getMessage());
      }
      unreadable = true;
    }
    hasLapsed = unreadable && (hasLapsed || !hasJustChanged());
    return hasLapsed ? List.of() : lastRead;
  }

  private boolean hasJustChanged() {
    File file = credentials.folder().resolve(Credentials.TOKEN).toFile();
    long changedAtMillis = (file.exists() ? file : credentials.folder().toFile()).lastModified();
    return Math.abs(System.currentTimeMillis() - changedAtMillis) < REWRITE_MILLIS_MAX;
  }
}
