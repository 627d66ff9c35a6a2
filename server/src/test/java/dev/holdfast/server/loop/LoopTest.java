package dev.holdfast.server.loop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.host.log.Halt;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopTest {
  @Test
  void whatAFlushPostsIsRunAndFlushedWithNoOtherEvent() throws Exception {
    try (var loop = new Loop("test-loop")) {
      var done = new CompletableFuture<Void>();
      int[] flushes = {0};

      loop.afterEachBurst(
          () -> loop.execute(++flushes[0] < 100 ? () -> {} : () -> done.complete(null)));

      done.get();
    }
  }

  @Test
  void ticksDoNotWaitForALongQueueOfTasks() {
    try (var loop = new Loop("test-loop")) {
      var ticks = new AtomicInteger();
      new Pulse(loop, 1_000_000).add(ticks::incrementAndGet, () -> 0);
      var allPosted = new CompletableFuture<Void>();
      loop.execute(allPosted::join);
      for (int i = 0; i < 400; i++) {
        loop.execute(() ->
            new CompletableFuture<>().completeOnTimeout(true, 1, TimeUnit.MILLISECONDS).join());
      }
      CompletableFuture<Integer> ticksByTheEnd = loop.ask(ticks::get);
      allPosted.complete(null);

      assertThat(ticksByTheEnd.join()).isGreaterThan(4);
    }
  }

  @Test
  void aCourierKeepsOrderAcrossBursts() {
    try (var from = new Loop("test-from");
        var to = new Loop("test-to")) {
      List<Integer> sent = IntStream.range(0, 5000).boxed().toList();
      var received = new CopyOnWriteArrayList<Integer>();
      var courier = new Courier<Integer>(from, to, received::add);

      sent.forEach(item -> from.execute(() -> courier.send(item)));

      await().untilAsserted(() -> assertThat(received).isEqualTo(sent));
    }
  }

  @Test
  void anUnexpectedExceptionHaltsTheProcessAndSaysWhy() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Doomed.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("Stopping this node", "'doomed'", "as planned")
        .doesNotContain("carried on");
    assertThat(process.waitFor()).isEqualTo(Halt.EXIT_STATUS);
  }

  static final class Doomed {
    static void main() {
      var loop = new Loop("doomed");
      loop.execute(() -> {
        throw new IllegalStateException("as planned");
      });
      System.out.println(loop.ask(() -> "carried on").join());
    }
  }
}
