package dev.holdfast.server.call;

import dev.holdfast.api.Destination.Credential;
import dev.holdfast.api.Headers;
import dev.holdfast.host.security.TextFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One destination's secret headers, as its files last gave them. They never leave this package. */
final class CredentialFiles {
  private static final Logger log = LoggerFactory.getLogger(CredentialFiles.class);

  private final List<Credential> credentials;
  private volatile Reading latest = new Reading(Headers.NONE, null);

  /** The headers, or else why no attempt can be sent. */
  record Reading(Headers headers, @Nullable String failure) {}

  /**
   * Reads the files now, and then every second on {@code reader}, where a slow disk delays no call.
   */
  CredentialFiles(List<Credential> credentials, ScheduledExecutorService reader) {
    this.credentials = credentials;
    if (!credentials.isEmpty()) {
      refresh();
      var _ = reader.scheduleWithFixedDelay(this::refresh, 1, 1, TimeUnit.SECONDS);
    }
  }

  Reading latest() {
    return latest;
  }

  private void refresh() {
    Reading next = read();
    if (next.failure != null && !next.failure.equals(latest.failure)) {
      log.warn("Calls wait, because {}", next.failure);
    }
    latest = next;
  }

  private Reading read() {
    Headers headers = Headers.NONE;
    for (Credential credential : credentials) {
      try {
        if (credential.file().toFile().length() >= Call.HEADER_BYTES_MAX) {
          return unfit(credential);
        }
        String secret = TextFile.secretIn(credential.file());
        headers = headers.with(credential.header(), credential.prefix() + secret);
      } catch (IOException e) {
        return failed(e.getMessage());
      } catch (IllegalArgumentException _) {
        return unfit(credential);
      }
    }
    return new Reading(headers, null);
  }

  private static Reading unfit(Credential credential) {
    return failed(credential.file() + " is not one line of printable ASCII, of under 16 KiB");
  }

  private static Reading failed(@Nullable String why) {
    return new Reading(Headers.NONE, "the credential file " + why);
  }
}
