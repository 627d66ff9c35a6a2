package dev.holdfast.server.loop;

import dev.holdfast.host.log.Halt;
import dev.holdfast.host.thread.Precedence;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * One thread that never blocks. It works in bursts: it reads the sockets that are ready, runs what
 * was posted, and then flushes. Whatever arrives during one burst shares the next one's flush, so
 * batches grow with the load. It can be told to {@link Linger}, so that they grow sooner.
 *
 * <p>An exception that escapes from a task or a flush {@linkplain Halt halts} the process.
 */
public final class Loop implements Executor, AutoCloseable {
  /** Posted tasks get this long before the sockets and the flush have their turn. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  private static final int CLOSE_SECONDS = 2;

  private final String name;
  private final List<Runnable> flushes = new ArrayList<>();
  private final Map<Long, List<Runnable>> ticks = new HashMap<>();
  private final SingleThreadIoEventLoop thread;

  private volatile Linger linger = Linger.NONE;
  private final Trace.Span span;
  private boolean flushing;
  private boolean burstIsTimed;
  private long burstBeganAtNanos;

  public Loop(String name) {
    this(name, Transport.io());
  }

  /** Makes a loop that flushes after so many sockets, however many more are ready. */
  public Loop(String name, int socketsPerBurstMax) {
    this(name, Transport.io(socketsPerBurstMax));
  }

  private Loop(String name, IoHandlerFactory io) {
    this.name = name;
    span = new Trace.Span(name, name.equals("loop"));
    var threads = new DefaultThreadFactory(name, true);
    RejectedExecutionHandler never = (_, _) -> {};
    thread =
        new SingleThreadIoEventLoop(
            null,
            (ThreadFactory)
                body ->
                    threads.newThread(() -> {
                      Precedence.carryRequests();
                      body.run();
                    }),
            io,
            Integer.MAX_VALUE,
            never,
            TASK_QUANTUM_MILLIS) {
          @Override
          protected int runIo() {
            span.end();
            long napped = System.nanoTime();
            linger.after(burstNanos());
            Trace.note("nap-" + name, napped, System.nanoTime() - napped, "");
            burstIsTimed = false;
            int events = super.runIo();
            burstNanos();
            return events;
          }

          @Override
          protected void afterRunningAllTasks() {
            super.afterRunningAllTasks();
            flushing = true;
            runAll(flushes);
            flushing = false;
          }
        };
  }

  /**
   * Posts a task from any thread; once the loop is closed, it is dropped. The queue is bounded by
   * those who post: each has a limit on what it keeps in flight.
   */
  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> guard(task));
    } catch (RejectedExecutionException closed) {
      // Disks and outside calls may still report while the node stops. Nobody waits for them.
    }
  }

  /** What arrives while the loop lingers wakes nobody, and is taken together afterwards. */
  public void linger(Linger wanted) {
    linger = wanted;
  }

  /** How long work gathers for a burst at present. Any thread may ask. */
  public long lingerNanos() {
    return linger.nanos();
  }

  /** Whether the calling thread is this loop. */
  public boolean isCurrent() {
    return thread.inEventLoop();
  }

  /**
   * How long the present burst has lasted. Netty does not tell when its wait for sockets ends, so
   * it is counted from the burst's first such question. Call it on the loop.
   */
  public long burstNanos() {
    long now = System.nanoTime();
    if (!burstIsTimed) {
      burstIsTimed = true;
      burstBeganAtNanos = now;
      span.begin(now);
    }
    return now - burstBeganAtNanos;
  }

  /** Computes something on the loop, for a caller on another thread. */
  public <T> CompletableFuture<T> ask(Supplier<T> question) {
    var answer = new CompletableFuture<T>();
    execute(() -> answer.complete(question.get()));
    return answer;
  }

  /** Runs {@code flush} at the end of every burst, after those that were added earlier. */
  public void afterEachBurst(Runnable flush) {
    if (thread.inEventLoop()) {
      flushes.add(flush);
    } else {
      execute(() -> flushes.add(flush));
    }
  }

  /**
   * Runs {@code tick} again and again. Ticks that a pause swallowed are not made up for. Those of
   * one period share a timer, since waking up is most of what an idle node does.
   */
  public void every(long periodNanos, Runnable tick) {
    execute(() -> ticks.computeIfAbsent(periodNanos, this::startTimer).add(tick));
  }

  /** Runs {@code task} once, later. Call it on the loop. */
  public void after(long delayNanos, Runnable task) {
    thread.schedule(() -> guard(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** The same thread, for registering channels. */
  public EventLoop eventLoop() {
    return thread;
  }

  /** Runs what has been posted, closes the loop's channels, and ends its thread. */
  @Override
  public void close() {
    thread
        .shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS)
        .awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
  }

  /** One flush is about to make work for another, which may have had its turn in this burst. */
  public void flushAgainIfFlushing() {
    if (flushing) {
      flushing = false;
      execute(() -> {});
    }
  }

  private List<Runnable> startTimer(long periodNanos) {
    var due = new ArrayList<Runnable>();
    thread.scheduleWithFixedDelay(
        () -> runAll(due), periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    return due;
  }

  private void runAll(List<Runnable> tasks) {
    for (int i = 0; i < tasks.size(); i++) {
      guard(tasks.get(i));
    }
  }

  /** Netty would only log the exception, and carry on. */
  private void guard(Runnable task) {
    try {
      task.run();
    } catch (Throwable unexpected) {
      Halt.because("an unexpected exception on the thread '" + name + "'", unexpected);
    }
  }
}
