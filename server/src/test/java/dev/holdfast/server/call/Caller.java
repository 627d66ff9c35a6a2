package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.CallTransport.Answered;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Failed;
import dev.holdfast.runtime.port.CallTransport.Filed;
import dev.holdfast.runtime.port.CallTransport.Outcome;
import dev.holdfast.runtime.port.CallTransport.Oversized;
import dev.holdfast.runtime.port.CallTransport.Unproven;
import dev.holdfast.server.process.SocketBudget;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** The real transport on a loop of its own. Each outcome is told as "200 body" or "failed: why". */
final class Caller implements AutoCloseable {
  static final Dialer.Resolver LOOPBACK = _ -> new InetAddress[] {InetAddress.getLoopbackAddress()};

  final SocketBudget sockets = new SocketBudget(10_000);

  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final AtomicInteger reportedTwice = new AtomicInteger();
  final HttpCalls calls;

  Caller() {
    this(1, 10_000, LOOPBACK, new OutsideTls(null));
  }

  Caller(int threads, int connectionsMax, Dialer.Resolver resolver, OutsideTls tls) {
    calls = new HttpCalls(loop, threads, sockets, connectionsMax, resolver, tls);
  }

  String call(Destination destination, String path) {
    return start(destination, path, "key", "{}").join();
  }

  CompletableFuture<String> start(Destination destination, String path, String key, String body) {
    return start(new Attempt(destination, path, key, body.getBytes(UTF_8), null, _ -> true));
  }

  CompletableFuture<String> start(Attempt attempt) {
    return start(attempt, Caller::tell);
  }

  CompletableFuture<String> kindOf(Destination destination, String path) {
    return start(
        new Attempt(destination, path, "key", "{}".getBytes(UTF_8), null, _ -> true),
        Caller::kindOf);
  }

  /** Tells only the status, or the kind of failure. */
  static String kindOf(Outcome outcome) {
    return switch (outcome) {
      case Answered answer -> Integer.toString(answer.status());
      case Filed _, Oversized _, Unproven _ -> tell(outcome);
      case Failed failed -> failed.kind().name();
    };
  }

  /** Returns once the calls that have been started are with their threads. */
  void flush() {
    CompletableFuture.runAsync(calls::flush, loop).join();
  }

  CompletableFuture<String> start(Attempt attempt, Function<Outcome, String> teller) {
    var told = new CompletableFuture<String>();
    loop.execute(() -> {
      calls.send(
          attempt,
          outcome -> reportedTwice.addAndGet(told.complete(teller.apply(outcome)) ? 0 : 1));
      loop.execute(calls::flush);
    });
    return told.orTimeout(60, SECONDS);
  }

  long unreadNanos(Destination destination) {
    return CompletableFuture.supplyAsync(() -> calls.unreadNanos(destination), loop).join();
  }

  long transitNanos(Destination destination) {
    return CompletableFuture.supplyAsync(() -> calls.transitNanos(destination), loop).join();
  }

  int capacity(Destination destination) {
    return CompletableFuture.supplyAsync(() -> calls.capacity(destination), loop).join();
  }

  void askForMore(Destination destination) {
    loop.execute(() -> calls.askForMore(destination));
  }

  void recall(Destination destination) {
    loop.execute(() -> calls.recall(destination));
  }

  @Override
  public void close() {
    calls.close();
    loop.close();
    assertThat(reportedTwice).hasValue(0);
  }

  private static String tell(Outcome outcome) {
    return switch (outcome) {
      case Answered(int status, byte[] body, _) -> status + " " + new String(body, UTF_8);
      case Filed it -> "filed " + new String(it.body().take().orElseThrow(), UTF_8);
      case Oversized(int status) -> "oversized " + status;
      case Unproven(int status) -> "unproven " + status;
      case Failed(_, String reason) -> "failed: " + reason;
    };
  }
}
