package dev.holdfast.host.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Notices when the files of an application's secrets change. */
public final class SecretWatcher {
  private static final Logger log = LoggerFactory.getLogger(SecretWatcher.class);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int FAILURES_MAX = 20;

  private final Map<String, Path> files;
  private final Consumer<Map<String, String>> onChange;
  private final Map<String, Integer> failures = new TreeMap<>();

  /** It takes the place of a secret whose file has been unusable for ten seconds. */
  private final String withdrawn = UUID.randomUUID().toString();

  private Map<String, String> inForce;
  private Map<String, String> lastRead;

  public SecretWatcher(
      Map<String, String> inForce,
      Map<String, Path> files,
      Consumer<Map<String, String>> onChange) {
    this.inForce = inForce;
    this.files = files;
    this.onChange = onChange;
    lastRead = inForce;
  }

  /** Watches for as long as the process runs. */
  public void start() {
    if (files.isEmpty()) {
      return;
    }
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("secrets").factory())
        .scheduleWithFixedDelay(
            this::poll, POLL.toMillis(), POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * A file that is being rewritten is briefly short, so a value counts once it has been read twice.
   * Each file is judged alone: one that is unusable must not keep another's stolen value in force.
   */
  void poll() {
    var read = new TreeMap<>(inForce);
    for (var file : files.entrySet()) {
      try {
        read.put(file.getKey(), TextFile.secretIn(file.getValue()));
        failures.remove(file.getKey());
      } catch (IOException e) {
        if (failures.merge(file.getKey(), 1, Integer::sum) >= FAILURES_MAX) {
          read.put(file.getKey(), withdrawn);
        }
        log.warn("Keeping the secret {} as it was: {}", file.getKey(), e.getMessage());
      }
    }
    if (read.equals(lastRead) && !read.equals(inForce)) {
      inForce = read;
      onChange.accept(read);
    }
    lastRead = read;
  }
}
