package dev.holdfast.host.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tokens that open the admin port. Their file is read each time, so a change holds at once. */
public final class AdminTokens {
  private static final Logger log = LoggerFactory.getLogger(AdminTokens.class);

  private final Credentials credentials;
  private List<String> lastRead;
  private boolean unreadable;

  public AdminTokens(Credentials credentials) throws IOException {
    this.credentials = credentials;
    credentials.token(); // Warns if others can read the file.
    lastRead = credentials.tokens();
  }

  /** The one that commands send. */
  public String first() {
    return current().getFirst();
  }

  /** The comparison takes as long for a near miss as for a wild one. */
  public boolean accepts(String given) {
    return current().stream()
        .anyMatch(it -> MessageDigest.isEqual(it.getBytes(UTF_8), given.getBytes(UTF_8)));
  }

  /** A file that is being rewritten must not shut the operator out. */
  private synchronized List<String> current() {
    try {
      lastRead = credentials.tokens();
      unreadable = false;
    } catch (IOException e) {
      if (!unreadable) {
        log.warn("Keeping the admin tokens that were last read: {}", e.getMessage());
      }
      unreadable = true;
    }
    return lastRead;
  }
}
