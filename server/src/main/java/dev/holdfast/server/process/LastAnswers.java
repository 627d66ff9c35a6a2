package dev.holdfast.server.process;

import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Asks a name server in the background, and makes do with its last answer while it is slow or
 * fails. Only the first look-up of a name waits for as long as that takes.
 */
final class LastAnswers<K, V> {
  private static final int NAMES_MAX = 4096;

  interface Lookup<V> {
    V run() throws UnknownHostException;
  }

  private final Duration patience;

  /** The one that was asked for last comes last. */
  private final SequencedMap<K, Name> names = new LinkedHashMap<>();

  /** A later look-up is awaited until it is as old as {@code patience}. */
  LastAnswers(Duration patience) {
    this.patience = patience;
  }

  V get(K key, Lookup<V> lookup) throws UnknownHostException {
    Name name = find(key);
    name.refresh(lookup).join();
    return name.answer();
  }

  private synchronized Name find(K key) {
    Name name = names.computeIfAbsent(key, _ -> new Name());
    names.putLast(key, name);
    if (names.size() > NAMES_MAX) {
      names.pollFirstEntry();
    }
    return name;
  }

  private final class Name {
    private @Nullable V known;
    private @Nullable String failure;

    /** While a look-up is under way, this ends when it is no longer worth waiting for. */
    private @Nullable CompletableFuture<Boolean> wait;

    synchronized CompletableFuture<Boolean> refresh(Lookup<V> lookup) {
      if (wait == null) {
        var ended = new CompletableFuture<Boolean>();
        // A virtual thread would hold on to its carrier throughout the native call.
        Thread.ofPlatform().name("look-up").daemon().start(() -> ask(lookup, ended));
        boolean isFirst = known == null && failure == null;
        wait =
            isFirst
                ? ended
                : ended.completeOnTimeout(false, patience.toNanos(), TimeUnit.NANOSECONDS);
      }
      return wait;
    }

    synchronized V answer() throws UnknownHostException {
      if (known == null) {
        throw new UnknownHostException(failure);
      }
      return known;
    }

    private void ask(Lookup<V> lookup, CompletableFuture<Boolean> ended) {
      try {
        onAnswer(lookup.run());
      } catch (UnknownHostException | RuntimeException e) {
        onFailure(e);
      } finally {
        ended.complete(true);
      }
    }

    private synchronized void onAnswer(V answer) {
      known = answer;
      wait = null;
    }

    private synchronized void onFailure(Exception cause) {
      failure = String.valueOf(cause.getMessage());
      wait = null;
    }
  }
}
