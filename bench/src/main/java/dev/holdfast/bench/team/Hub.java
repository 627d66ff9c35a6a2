package dev.holdfast.bench.team;

import static java.util.Objects.requireNonNull;

import dev.holdfast.bench.record.Findings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;

/** The meeting point, in the first worker. If any process is lost, it hangs up on them all. */
public final class Hub implements AutoCloseable {
  private final ServerSocket server = new ServerSocket();
  private final List<Frame.Line> lines = new CopyOnWriteArrayList<>();
  private final Map<Long, Frame.Line> auditors = new ConcurrentHashMap<>();
  private final int processes;
  private final CountDownLatch goodbyes;
  private final byte[] briefing;
  private final Consumer<Findings> onFindings;
  private final List<Frame.Line> met = new ArrayList<>();
  private long highestOffer = Long.MIN_VALUE;

  public Hub(
      InetSocketAddress address, int processes, Briefing briefing, Consumer<Findings> onFindings)
      throws IOException {
    this.processes = processes;
    this.goodbyes = new CountDownLatch(processes);
    this.briefing = JsonMapper.shared().writeValueAsBytes(briefing);
    this.onFindings = onFindings;
    server.bind(address, 1024);
    Thread.ofVirtual().start(this::accept);
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) server.getLocalSocketAddress();
  }

  private void accept() {
    try {
      while (true) {
        var line = new Frame.Line(server.accept());
        Thread.ofVirtual().start(() -> serve(line));
      }
    } catch (IOException e) {
      close();
    }
  }

  private void serve(Frame.Line line) {
    try (line) {
      for (var frame = line.receive(); frame.kind() != Frame.Kind.GOODBYE; frame = line.receive()) {
        handle(line, frame);
      }
      goodbyes.countDown();
    } catch (IOException | RuntimeException e) {
      if (lines.contains(line)) close(); // A stranger, such as a port scanner, ends nothing.
    }
  }

  private void handle(Frame.Line line, Frame frame) throws IOException {
    switch (frame.kind()) {
      case HELLO -> {
        lines.add(line);
        if (frame.number() >= 0 && auditors.putIfAbsent(frame.number(), line) != null) {
          System.err.println("bench: two workers were started with the index " + frame.number());
          close();
        }
        line.send(new Frame(Frame.Kind.HELLO, 0, briefing));
      }
      case TIME -> line.send(new Frame(Frame.Kind.TIME, System.nanoTime()));
      case MEET -> meet(line, frame.number());
      case FACTS -> requireNonNull(auditors.get(frame.number())).send(frame);
      case FINDINGS -> onFindings.accept(Findings.decode(frame.bytes()));
      case GOODBYE -> line.close();
    }
  }

  /** All that a process sent before its offer has been passed on by the time anyone hears back. */
  private synchronized void meet(Frame.Line line, long offer) throws IOException {
    met.add(line);
    highestOffer = Math.max(highestOffer, offer);
    if (met.size() < processes) return;
    for (var waiting : met) waiting.send(new Frame(Frame.Kind.MEET, highestOffer));
    met.clear();
    highestOffer = Long.MIN_VALUE;
  }

  /**
   * Waits until every process has said goodbye, so that none takes the hub's going for a failure.
   */
  public void awaitGoodbyes() throws InterruptedException {
    goodbyes.await();
  }

  @Override
  public void close() {
    try {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      lines.forEach(Frame.Line::close);
    }
  }
}
