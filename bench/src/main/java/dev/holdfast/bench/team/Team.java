package dev.holdfast.bench.team;

import dev.holdfast.bench.record.Findings;
import dev.holdfast.bench.record.RunClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import tools.jackson.databind.json.JsonMapper;

/** One process's line to the hub, and through it to all the others. */
public final class Team implements AutoCloseable {
  private static final Duration JOIN_PATIENCE = Duration.ofMinutes(5);
  private static final int CLOCK_SAMPLES = 100;

  private final Frame.Line line;
  private final Briefing briefing;
  private final RunClock clock;
  private final BlockingQueue<Long> meetings = new ArrayBlockingQueue<>(1);
  private final List<byte[]> facts = new ArrayList<>();
  private volatile boolean leaving;

  /**
   * @param auditorOf the worker whose facts this process checks, or -1
   * @param onLost called, from any thread, if the run is broken off
   */
  public Team(InetSocketAddress hub, int auditorOf, Runnable onLost)
      throws IOException, InterruptedException {
    line = connect(hub);
    line.send(new Frame(Frame.Kind.HELLO, auditorOf));
    briefing = JsonMapper.shared().readValue(line.receive().bytes(), Briefing.class);
    clock = new RunClock(clockOffsetNanos(line));
    Thread.ofPlatform().daemon().name("team").start(() -> listen(onLost));
  }

  public Briefing briefing() {
    return briefing;
  }

  public RunClock clock() {
    return clock;
  }

  /** Waits for every process to get here, and returns the highest of their offers. */
  public long meet(long offer) throws IOException, InterruptedException {
    line.send(new Frame(Frame.Kind.MEET, offer));
    return meetings.take();
  }

  public void sendFacts(int worker, List<byte[]> blocks) throws IOException {
    for (var block : blocks) line.send(new Frame(Frame.Kind.FACTS, worker, block));
  }

  /**
   * The facts that have come since the last call, with all that were sent before the last meeting.
   */
  public synchronized List<byte[]> takeFacts() {
    var taken = List.copyOf(facts);
    facts.clear();
    return taken;
  }

  public void report(Findings findings) throws IOException {
    line.send(new Frame(Frame.Kind.FINDINGS, 0, findings.encode()));
  }

  /** Says that this process has done its part, so that its going is no loss. */
  public void leave() throws IOException {
    leaving = true;
    line.send(new Frame(Frame.Kind.GOODBYE, 0));
  }

  @Override
  public void close() {
    leaving = true;
    line.close();
  }

  private void listen(Runnable onLost) {
    try {
      while (true) {
        var frame = line.receive();
        if (frame.kind() == Frame.Kind.MEET) meetings.add(frame.number());
        else addFacts(frame.bytes());
      }
    } catch (IOException e) {
      if (!leaving) onLost.run();
    }
  }

  private synchronized void addFacts(byte[] block) {
    facts.add(block);
  }

  private static Frame.Line connect(InetSocketAddress hub)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + JOIN_PATIENCE.toNanos();
    while (true) {
      try {
        return new Frame.Line(new Socket(hub.getAddress(), hub.getPort()));
      } catch (IOException e) {
        if (System.nanoTime() - deadline > 0)
          throw new IOException("the first worker is not at " + hub, e);
        Thread.sleep(200);
      }
    }
  }

  /** The quickest round trip is the least lopsided: the error is at most half of it. */
  private static long clockOffsetNanos(Frame.Line line) throws IOException {
    long quickest = Long.MAX_VALUE;
    long offset = 0;
    for (int i = 0; i < CLOCK_SAMPLES; i++) {
      long sent = System.nanoTime();
      line.send(new Frame(Frame.Kind.TIME, 0));
      long theirs = line.receive().number();
      long trip = System.nanoTime() - sent;
      if (trip < quickest) {
        quickest = trip;
        offset = theirs - (sent + trip / 2);
      }
    }
    return offset;
  }
}
