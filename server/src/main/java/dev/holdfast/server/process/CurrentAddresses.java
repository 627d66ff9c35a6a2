package dev.holdfast.server.process;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one service's name points now. Whoever has its former address would get a call's secrets,
 * so an old answer stands in only while the look-up that closely followed it is under way.
 */
final class CurrentAddresses {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** It has no addresses if the look-up failed. */
  private record Answer(
      List<InetAddress> addresses, String failure, long atNanos, long tookNanos) {}

  private final LastAnswers.Lookup<List<InetAddress>> lookup;
  private final LongSupplier clock;
  private @Nullable Answer last;
  private @Nullable CompletableFuture<Answer> next;

  CurrentAddresses(LastAnswers.Lookup<List<InetAddress>> lookup, LongSupplier clock) {
    this.lookup = lookup;
    this.clock = clock;
  }

  List<InetAddress> get() throws UnknownHostException {
    Answer answer = answer().join();
    if (answer.addresses().isEmpty()) {
      throw new UnknownHostException(answer.failure());
    }
    return answer.addresses();
  }

  private synchronized CompletableFuture<Answer> answer() {
    if (next == null) {
      if (last != null) {
        long ageNanos = clock.getAsLong() - last.atNanos();
        if (ageNanos < FRESH_NANOS) {
          return CompletableFuture.completedFuture(last);
        } else if (last.addresses().isEmpty() || ageNanos > 2 * FRESH_NANOS + last.tookNanos()) {
          last = null;
        }
      }
      // A virtual thread would hold on to its carrier throughout the native call.
      next =
          CompletableFuture.supplyAsync(
              this::ask, Thread.ofPlatform().name("look-up").daemon()::start);
    }
    return last == null ? next : CompletableFuture.completedFuture(last);
  }

  private Answer ask() {
    long beganNanos = clock.getAsLong();
    try {
      return keep(lookup.run(), "the name has no address", beganNanos);
    } catch (UnknownHostException | RuntimeException e) {
      return keep(List.of(), String.valueOf(e.getMessage()), beganNanos);
    }
  }

  private synchronized Answer keep(List<InetAddress> addresses, String failure, long beganNanos) {
    long nowNanos = clock.getAsLong();
    next = null;
    last = new Answer(addresses, failure, nowNanos, nowNanos - beganNanos);
    return last;
  }
}
