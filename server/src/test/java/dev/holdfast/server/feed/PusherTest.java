package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.server.loop.Loop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PusherTest {
  @Test
  void theThreadThatOwesHeartbeatsIsNotMadeNice() throws Exception {
    Duration any = Duration.ofSeconds(1);
    var limits = new FeedLimits(1, 1, any, 1 << 20, any, any, any);
    var loop = new Loop("feed");
    String before = niceOf(loop);

    try (var _ =
        new Pusher(loop, limits, new Watchers.Counters(), new AtomicInteger(), () -> false)) {
      assertThat(niceOf(loop)).isEqualTo(before);
    }
  }

  private static String niceOf(Loop loop) throws Exception {
    var reading = new FutureTask<>(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    loop.execute(reading);
    String stat = reading.get();
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16];
  }
}
