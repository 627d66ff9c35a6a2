package dev.holdfast.api;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An outside HTTP service that objects {@linkplain Calls call}, and the limits that each node keeps
 * to in calling it. Start from {@link #at}.
 *
 * <p>Calls follow its name to a new address within a few seconds, on open connections too. If
 * attempts at one of its addresses only fail for ten seconds, a node tries one call at another. It
 * moves there only if that is answered. Beyond a few, connections are closed after two idle
 * seconds, or sooner if hundreds fall idle, since all nodes share the service's limit.
 *
 * @param name what objects know it by
 * @param url the base of every call: {@code http}, {@code https}, or {@code h2c} for HTTP/2 without
 *     TLS
 * @param timeout how long the service has to answer an attempt: a year at most. An attempt may
 *     first wait as long for a connection.
 * @param concurrency how many attempts a node may have under way. Each kind of call leaves an
 *     eighth of them to others.
 * @param ratePerSecond how many attempts a node may start in a second
 * @param backlog how many unanswered calls a shard may have. Past that, its objects that declare
 *     calls to this service refuse all requests but {@code GET} with 429. Routes whose calls could
 *     not beat their timers get 429 sooner. No call is ever dropped.
 * @param answers which statuses are answers; after any other, the call is tried again. It is asked
 *     once about each status from 100 to 599, when the destination is declared.
 * @param credentials the secret headers of every attempt
 */
public record Destination(
    String name,
    URI url,
    Duration timeout,
    int concurrency,
    int ratePerSecond,
    int backlog,
    IntPredicate answers,
    List<Credential> credentials) {

  /** Deadlines are kept in nanoseconds, which a much longer time would overflow. */
  private static final Duration TIMEOUT_MAX = Duration.ofDays(365);

  /** A header whose value is {@code prefix} and then the text of {@code file}. */
  public record Credential(String header, String prefix, Path file) {
    public Credential {
      var _ = CallRequest.get("/").withHeader(header, prefix);
      header = Headers.requireName(header);
    }
  }

  /** A destination with no credentials. */
  public Destination(
      String name,
      URI url,
      Duration timeout,
      int concurrency,
      int ratePerSecond,
      int backlog,
      IntPredicate answers) {
    this(name, url, timeout, concurrency, ratePerSecond, backlog, answers, List.of());
  }

  public Destination {
    credentials = List.copyOf(credentials);
    if (!List.of("http", "https", "h2c").contains(String.valueOf(url.getScheme()))
        || url.getHost() == null) {
      throw new IllegalArgumentException(
          "the URL of " + name + " must be http://, https:// or h2c:// and a host");
    }
    if (url.getRawUserInfo() != null || url.getRawQuery() != null || url.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "the URL of " + name + " is a base for paths, and cannot have a user, query or fragment");
    }
    if (!timeout.isPositive() || concurrency < 1 || ratePerSecond < 1 || backlog < 1) {
      throw new IllegalArgumentException("the limits of " + name + " must be positive");
    }
    if (timeout.compareTo(TIMEOUT_MAX) > 0) {
      throw new IllegalArgumentException("the time-out of " + name + " may be a year at most");
    }
  }

  /**
   * Returns a destination with a time-out of 10 seconds, 1,024 attempts at once, no limit on the
   * rate and a backlog of a million calls, for which any 2xx status is an answer.
   */
  public static Destination at(String name, URI url) {
    IntPredicate success = status -> status / 100 == 2;
    return new Destination(
        name, url, Duration.ofSeconds(10), 1024, Integer.MAX_VALUE, 1_000_000, success);
  }

  /** Returns this destination with another {@link #timeout}. */
  public Destination withTimeout(Duration timeout) {
    return new Destination(
        name, url, timeout, concurrency, ratePerSecond, backlog, answers, credentials);
  }

  /** Returns this destination with another {@link #concurrency}. */
  public Destination withConcurrency(int concurrency) {
    return new Destination(
        name, url, timeout, concurrency, ratePerSecond, backlog, answers, credentials);
  }

  /** Returns this destination with another {@link #ratePerSecond}. */
  public Destination withRatePerSecond(int ratePerSecond) {
    return new Destination(
        name, url, timeout, concurrency, ratePerSecond, backlog, answers, credentials);
  }

  /** Returns this destination with another {@link #backlog}. */
  public Destination withBacklog(int backlog) {
    return new Destination(
        name, url, timeout, concurrency, ratePerSecond, backlog, answers, credentials);
  }

  /** Returns this destination with other {@link #answers}. */
  public Destination withAnswers(IntPredicate answers) {
    return new Destination(
        name, url, timeout, concurrency, ratePerSecond, backlog, answers, credentials);
  }

  /**
   * Returns this destination with a secret header, whose value is {@code prefix} and then the one
   * line of {@code file}. Each node reads its own file every second, and adds the header as an
   * attempt leaves, so the secret is never stored or logged. While the file cannot be read, calls
   * fail unsent and are tried again.
   */
  public Destination withCredential(String header, String prefix, Path file) {
    var more = new ArrayList<>(credentials);
    more.add(new Credential(header, prefix, file));
    return new Destination(name, url, timeout, concurrency, ratePerSecond, backlog, answers, more);
  }

  /** Like {@link #withCredential}, for {@code Authorization: Bearer}. */
  public Destination withBearerToken(Path file) {
    return withCredential("Authorization", "Bearer ", file);
  }
}
