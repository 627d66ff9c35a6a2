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
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

@ResourceLock(Resources.SYSTEM_OUT)
class RestoreTest {
  private static final int CHUNKS = 5;

  @TempDir Path folder;
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger failuresLeft = new AtomicInteger();
  private FakeAdminPort port;
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicInteger loaded = new AtomicInteger();
  private volatile boolean losesEveryOther;
  private volatile boolean forgetsOnFailure;
  private volatile int forgetsAt = -1;
  private volatile boolean isShortOfDisk;
  private volatile boolean open;
  private volatile Integer nodesFormat = Manifest.FORMAT;

  @BeforeEach
  void listen() throws IOException {
    port = new FakeAdminPort(this::answer);
  }

  @AfterEach
  void stop() {
    port.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShardThatTakesMinutesToLoadIsSentAgainWhenItsOwnerFails(boolean forgets) throws Exception {
    forgetsOnFailure = forgets;
    failuresLeft.set(2);

    assertThat(restore()).isTrue();
    assertThat(open).isTrue();
  }

  @Test
  void aShardGoesOnFromItsFailedChunkThoughNoTwoInARowArrive() throws Exception {
    losesEveryOther = true;

    assertThat(restore()).isTrue();
  }

  @Test
  void butFromItsStartIfItsOwnerLacksTheEarlierOnes() throws Exception {
    forgetsAt = 3;

    assertThat(restore()).isTrue();
  }

  @Test
  void aConversionThatLacksRoomIsSaidTo() {
    isShortOfDisk = true;

    assertThatIOException().isThrownBy(this::restore).withMessageContaining("short of room");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShardThatFailsHalfwayEveryTimeIsGivenUp(boolean forgets) {
    forgetsOnFailure = forgets;
    failuresLeft.set(100);

    assertThatIOException().isThrownBy(this::restore).withMessageContaining("not open yet");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(ints = 5)
  void aNodeThatMayNotReadTheBackupsFormatIsSentNoneOfIt(Integer format) {
    nodesFormat = format;

    assertThatIOException().isThrownBy(this::restore).withMessageContaining("earlier build");
    assertThat(nanos).as("the time that chunks took").hasValue(0);
  }

  @Test
  void aNodeOfALaterFormatTakesIt() throws Exception {
    nodesFormat = Manifest.FORMAT + 1;

    assertThat(restore()).isTrue();
  }

  private boolean restore() throws IOException, InterruptedException {
    var backup = new BackupFolder(folder.resolve("backup"));
    backup.create();
    var chunks = new ArrayDeque<>(Collections.nCopies(CHUNKS, new byte[1]));
    List<Manifest.Shard> shards = List.of(backup.write(0, 1, chunks::poll));
    backup.finish(new Manifest(Manifest.FORMAT, "backup", "old", "", "", "", shards));
    return new Restore(port.admin(), backup, new Report(), nanos::get).run();
  }

  private Optional<?> answer(String path) {
    var node = new Roll.Entry("n1", port.address().getHostString(), port.address().getPort());
    List<Integer> none = List.of();
    List<Integer> shard = List.of(0);
    if (open && isShortOfDisk) {
      nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    }
    return switch (path) {
      case "/nodes" -> Optional.of(new Roll("new", 1, List.of(node)));
      case "/cluster" -> Optional.of(FakeAdminPort.health(true, "active", 1, 0));
      case "/restore" ->
          Optional.of(
              new Imports.Standing(
                  "new",
                  "backup",
                  nodesFormat,
                  open ? none : shard,
                  open && !isShortOfDisk ? shard : none,
                  none,
                  none,
                  0L,
                  open ? none : List.of(loaded.get()),
                  isShortOfDisk));
      default -> load(path);
    };
  }

  /** Each chunk takes a minute, and it is the last that fails. */
  private Optional<?> load(String path) {
    nanos.addAndGet(TimeUnit.MINUTES.toNanos(1));
    if (path.endsWith("/after/" + (CHUNKS - 1)) && failuresLeft.getAndDecrement() > 0) {
      if (forgetsOnFailure) {
        loaded.set(0);
      }
      return Optional.empty();
    }
    if (loaded.compareAndSet(forgetsAt, 0)) {
      forgetsAt = -1;
    }
    int before = Integer.parseInt(path.replaceAll(".*/after/(\\d+).*", "$1"));
    if (before > loaded.get() || (losesEveryOther && requests.incrementAndGet() % 2 == 0)) {
      return Optional.empty();
    }
    loaded.accumulateAndGet(before + 1, Math::max);
    open = path.contains("/open/");
    return Optional.of("done");
  }
}
