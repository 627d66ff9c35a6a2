package dev.holdfast.host.security;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices when the files of an application's secrets change. */
public final class SecretWatcher {
  private static final Logger log = LoggerFactory.getLogger(SecretWatcher.class);
  private static final Duration POLL = Duration.ofMillis(500);

  /** Reads all the settings afresh. */
  public interface Source {
    Map<String, String> read() throws IOException;
  }

  private final Source source;
  private final Consumer<Map<String, String>> onChange;
  private Map<String, String> inForce;
  private Map<String, String> lastRead;

  public SecretWatcher(
      Map<String, String> inForce, Source source, Consumer<Map<String, String>> onChange) {
    this.inForce = inForce;
    this.source = source;
    this.onChange = onChange;
    lastRead = inForce;
  }

  /** Watches for as long as the process runs. */
  public void start() {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("secrets").factory())
        .scheduleWithFixedDelay(
            this::poll, POLL.toMillis(), POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** A file that is being rewritten is briefly empty or short, and must not become a weak key. */
  void poll() {
    try {
      Map<String, String> read = source.read();
      if (read.equals(lastRead) && !read.equals(inForce)) {
        requireNoneEmptied(read);
        inForce = read;
        onChange.accept(read);
      }
      lastRead = read;
    } catch (IOException e) {
      log.warn("Keeping the application's secrets as they were: {}", e.getMessage());
    }
  }

  private void requireNoneEmptied(Map<String, String> read) throws IOException {
    for (var secret : read.entrySet()) {
      if (secret.getValue().isEmpty() && !secret.getValue().equals(inForce.get(secret.getKey()))) {
        throw new IOException("the file of " + secret.getKey() + " is empty");
      }
    }
  }
}
