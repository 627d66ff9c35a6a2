package dev.holdfast.server.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.api.Authenticator;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.UUID;

/**
 * Tells a rehearsal's own requests from those of the machine's other users, who can reach its ports
 * on loopback. Its handlers are the real ones, and have the application's real secrets. The
 * password is random, and never leaves the process but on the rehearsal's own connections.
 */
public final class Password implements Authenticator {
  static final String HEADER = "Rehearsal-Password";

  private final String text = UUID.randomUUID().toString();

  @Override
  public Optional<String> callerOf(Knock knock) {
    return knock.header(HEADER).filter(this::matches).map(_ -> "rehearsal");
  }

  String text() {
    return text;
  }

  /** Returns the path that the URL of a replaced outside service has. */
  String basePath() {
    return "/" + text;
  }

  /** Returns what follows the {@link #basePath} in {@code target}, if that starts with it. */
  Optional<String> pathOf(String target) {
    int end = basePath().length();
    return target.length() >= end && matches(target.substring(1, end))
        ? Optional.of(target.substring(end))
        : Optional.empty();
  }

  private boolean matches(String given) {
    return MessageDigest.isEqual(text.getBytes(UTF_8), given.getBytes(UTF_8));
  }
}
