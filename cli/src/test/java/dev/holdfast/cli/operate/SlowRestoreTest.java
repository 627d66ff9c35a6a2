package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Imports;
import dev.holdfast.server.backup.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;

/** A restore over a link on which its chunks run out of time. */
@ResourceLock(Resources.SYSTEM_OUT)
class SlowRestoreTest {
  private static final int SHARDS = 16;

  @TempDir Path folder;
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger timeOutsLeft = new AtomicInteger();
  private final Set<Integer> open = ConcurrentHashMap.newKeySet();
  private final List<String> steps = new ArrayList<>();
  private final AtomicLong conversionSteps = new AtomicLong();
  private final AtomicInteger conversionMinutesLeft = new AtomicInteger();
  private volatile int stepsPerMinute = 1;
  private FakeAdminPort port;

  @BeforeEach
  void listen() throws IOException {
    port = new FakeAdminPort(this::answer);
  }

  @AfterEach
  void stop() {
    port.close();
  }

  @Test
  void afterFourRoundsOfTimeOutsTheShardsGoOneAtATime() throws Exception {
    timeOutsLeft.set(4 * SHARDS);

    assertThat(restore()).isTrue();

    assertThat(steps())
        .isEqualTo(
            IntStream.range(0, SHARDS)
                .boxed()
                .flatMap(it -> List.of(it + "/after/0", it + "/after/1/open/1").stream())
                .toList());
  }

  @Test
  void andIfEvenThoseRunOutOfTimeItGivesUp() {
    timeOutsLeft.set(100 * SHARDS);

    assertThatIOException().isThrownBy(this::restore).withMessageContaining("not open yet");
  }

  @Test
  void aConversionThatGetsOnIsWaitedForHoweverLongItTakes() throws Exception {
    conversionMinutesLeft.set(10);

    assertThat(restore()).isTrue();
  }

  @Test
  void butNotOneThatStandsStill() {
    conversionMinutesLeft.set(10);
    stepsPerMinute = 0;

    assertThatIOException().isThrownBy(this::restore).withMessageContaining("not open yet");
  }

  private List<Integer> converted() {
    if (open.isEmpty() || conversionMinutesLeft.getAndDecrement() <= 0) {
      return List.copyOf(open);
    }
    nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    conversionSteps.addAndGet(stepsPerMinute);
    return List.of();
  }

  private boolean restore() throws IOException, InterruptedException {
    var backup = new BackupFolder(folder.resolve("backup"));
    backup.create();
    var shards = new ArrayList<Manifest.Shard>();
    for (int shard = 0; shard < SHARDS; shard++) {
      shards.add(backup.write(shard, 1, new ArrayDeque<>(List.of(new byte[1]))::poll));
    }
    backup.finish(new Manifest(Manifest.FORMAT, "backup", "old", "", "", "", shards));
    return new Restore(port.admin(), backup, new Report(), nanos::get).run();
  }

  private Optional<?> answer(String path) {
    var node = new Roll.Entry("n1", port.address().getHostString(), port.address().getPort());
    List<Integer> none = List.of();
    List<Integer> sealed =
        IntStream.range(0, SHARDS).boxed().filter(it -> !open.contains(it)).toList();
    return switch (path) {
      case "/nodes" -> Optional.of(new Roll("new", SHARDS, List.of(node)));
      case "/cluster" -> Optional.of(FakeAdminPort.health(true, "active", 1, 0));
      case "/restore" ->
          Optional.of(
              new Imports.Standing(
                  "new",
                  "backup",
                  Manifest.FORMAT,
                  sealed,
                  converted(),
                  none,
                  none,
                  conversionSteps.get(),
                  null,
                  null));
      default -> load(path.substring("/restore/new/shards/".length()));
    };
  }

  private synchronized Optional<?> load(String step) {
    if (timeOutsLeft.getAndDecrement() > 0) {
      nanos.addAndGet(TimeUnit.SECONDS.toNanos(15));
      return Optional.empty();
    }
    steps.add(step);
    if (step.contains("/open/")) {
      open.add(Integer.valueOf(step.substring(0, step.indexOf('/'))));
    }
    return Optional.of("done");
  }

  private synchronized List<String> steps() {
    return List.copyOf(steps);
  }
}
