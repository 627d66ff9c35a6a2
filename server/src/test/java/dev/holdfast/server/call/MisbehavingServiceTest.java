package dev.holdfast.server.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.holdfast.api.Destination;
import dev.holdfast.runtime.port.CallTransport.Attempt;
import dev.holdfast.runtime.port.CallTransport.Room;
import dev.holdfast.server.call.Provider.Wire;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the transport tells the runtime of each way in which a real service can fail it. */
class MisbehavingServiceTest {
  private static final Duration PATIENCE = Duration.ofSeconds(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STALL = Duration.ofMillis(300);

  private static Certificate certificate;

  @BeforeAll
  static void makeACertificate(@TempDir Path folder) throws Exception {
    certificate = Certificate.forHost(Provider.HOST, folder);
    // A JVM's first handshake is slow, and would use up a short time-out.
    try (var provider = new Provider(Wire.HTTP_2_TLS, certificate);
        var caller = caller()) {
      assertThat(caller.kindOf(patient(provider), "/charges").join()).isEqualTo("200");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCallThatGetsNoConnectionIsUnsent(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = patient(provider);
      provider.stopListening();

      assertThat(caller.kindOf(destination, "/charges").join()).isEqualTo("UNSENT");
    }
  }

  @Test
  void aCallWhoseHandshakeFailsIsUnsent() throws Exception {
    try (var provider = new Provider(Wire.HTTP_1_TLS, certificate);
        var caller = new Caller()) {
      assertThat(caller.kindOf(patient(provider), "/charges").join()).isEqualTo("UNSENT");
    }
  }

  @Test
  void aCallThatTimesOutWaitingForAConnectionIsUnsent() throws Exception {
    var addresses = new CompletableFuture<InetAddress[]>();
    try (var provider = new Provider(Wire.HTTP_1, certificate);
        var caller = new Caller(1, 1, _ -> addresses.join(), new OutsideTls(null))) {
      Destination destination = provider.destination().withTimeout(Duration.ofMillis(50));

      assertThat(caller.kindOf(destination, "/charges").join()).isEqualTo("UNSENT");
    } finally {
      addresses.cancel(false);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHangUpIsBrokenUnlessARefusalsStatusCameFirst(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      assertThat(caller.kindOf(patient(provider), "/drop").join()).isEqualTo("BROKEN");
      assertThat(caller.kindOf(patient(provider), "/cut/200").join()).isEqualTo("BROKEN");
      assertThat(caller.kindOf(patient(provider), "/cut/503").join()).isEqualTo("503");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTimeOutIsSilentOnlyIfNoResponseHadBegun(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      var unanswered = caller.kindOf(destination, "/held");
      var halfApproved = caller.kindOf(destination, "/begun/200");
      var halfRefused = caller.kindOf(destination, "/begun/503");

      assertThat(unanswered.join()).isEqualTo("SILENT");
      assertThat(halfApproved.join()).isEqualTo("BROKEN");
      assertThat(halfRefused.join()).isEqualTo("503");
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerThatHasBegunIsMadeKnownLongBeforeItsAttemptEnds(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      var room = new WatchedRoom();

      var outcome =
          caller.start(
              new Attempt(patient(provider), "/begun/200", "key", new byte[0], null, room));

      await().atMost(PATIENCE).untilTrue(room.isAnswering);
      assertThat(outcome).isNotDone();
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerThatHasBegunCanBeCutOffAndBreaksNoOtherCall(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(Duration.ofHours(1));
      var room = new WatchedRoom();
      var other = caller.kindOf(destination, "/held");
      var attempt = new Attempt(destination, "/begun/200", "key", new byte[0], null, room);
      var begun = caller.start(attempt, Caller::kindOf);
      await().atMost(PATIENCE).until(() -> room.isAnswering.get() && !provider.held.isEmpty());

      room.cutOff.run();

      assertThat(begun.join()).isEqualTo("BROKEN");
      provider.release();
      assertThat(other.join()).isEqualTo("200");
    }
  }

  /** The provider has Netty's usual defence, and hangs up after 200 resets in half a minute. */
  @Test
  void hundredsOfTimeOutsDoNotProvokeAnHttp2ServiceToBreakOtherCalls() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(Duration.ofSeconds(1));
      for (int round = 0; round < 6; round++) {
        var unanswered =
            Stream.generate(() -> caller.kindOf(destination, "/held")).limit(50).toList();
        caller.kindOf(destination, "/charges").join(); // So that the connection is not silent.
        assertThat(unanswered).map(CompletableFuture::join).doesNotContain("BROKEN");
      }
    }
  }

  @Test
  void aConnectionWhosePingIsNoSlowerThanItsAnswersGetsNoRival() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      Destination patient = provider.destination().withTimeout(PATIENCE);
      var _ = caller.kindOf(patient.withTimeout(Duration.ofSeconds(8)), "/held");
      var slow = caller.kindOf(patient, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 2);
      provider.stopReading();
      provider.held.remove();
      Thread.sleep(5_000);
      provider.release();
      assertThat(slow.join()).isEqualTo("200");
      Thread.sleep(4_000);

      var _ = caller.kindOf(patient, "/held");

      await().during(Duration.ofMillis(500)).until(() -> provider.accepted.get() == 1);
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void allOfAConnectionsCallsEndAtTheirTimeOut() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      provider.streamsMax = 1000;
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      var early = Stream.generate(() -> caller.kindOf(destination, "/held")).limit(150).toList();
      await().atMost(PATIENCE).until(() -> provider.held.size() == 150);
      var later = caller.kindOf(destination.withTimeout(PATIENCE), "/held");
      await()
          .atMost(PATIENCE)
          .until(() -> early.stream().filter(CompletableFuture::isDone).count() >= 100);

      await().during(TIMEOUT.dividedBy(3)).until(() -> !early.getLast().isDone());

      assertThat(early.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
          .containsOnly("SILENT");
      assertThat(later).isNotDone();
      provider.release();
      later.join();
    }
    Assumptions.abort("known bug: journal/too-many-resets.md");
  }

  @Test
  void norDoHundredsAtOnceOnOneConnection() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      provider.streamsMax = 1000;
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      var unanswered = new ArrayList<CompletableFuture<String>>();
      for (int burst = 0; burst < 2; burst++) {
        Stream.generate(() -> caller.kindOf(destination, "/held"))
            .limit(300)
            .forEach(unanswered::add);
        caller.kindOf(destination, "/charges").join();
        Thread.sleep(500); // Time for the provider to hang up between the bursts' time-outs.
      }

      assertThat(unanswered).map(CompletableFuture::join).doesNotContain("BROKEN");
      await().atMost(PATIENCE).until(() -> provider.connected() == 0);
    }
  }

  @ParameterizedTest
  @EnumSource
  void afterAStallAnAnswerIsReadAndSilenceIsStillSilence(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      var answered = caller.kindOf(destination, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
      var unanswered = caller.kindOf(destination, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 2);

      var resume = stall(caller, destination);
      provider.held.remove().run();
      Thread.sleep(STALL);
      resume.complete(true);

      assertThat(answered.join()).isEqualTo("200");
      assertThat(unanswered.join()).isEqualTo("SILENT");
    }
  }

  @Test
  void onePingIsNoProofThatASocketHasDrained() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var other = new Provider(Wire.HTTP_1, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      holdLargeAnswer(provider, caller, destination);
      var unanswered = caller.kindOf(destination, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 2);
      var resume = stall(caller, other.destination("other.test"));
      provider.held.remove().run();
      Thread.sleep(STALL);
      resume.complete(true);

      assertThat(unanswered.join()).isEqualTo("SILENT");
      assertThat(provider.pings).hasValueGreaterThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerIsReadThoughAStallOutlastsItsTimeOut(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      var answered = caller.kindOf(destination, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);

      var resume = stall(caller, destination);
      provider.release();
      Thread.sleep(TIMEOUT);
      resume.complete(true);

      assertThat(answered.join()).isEqualTo("200");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_2", "HTTP_2_TLS"})
  void timersAndTimeOutsWaitForAsLongAsAStallHasKeptASocketFull(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var other = new Provider(Wire.HTTP_1, certificate);
        var caller = caller()) {
      Destination destination = provider.destination().withTimeout(TIMEOUT);
      holdLargeAnswer(provider, caller, destination);
      long sentAtNanos = System.nanoTime();
      var unanswered = caller.kindOf(destination, "/held");
      await().atMost(PATIENCE).until(() -> provider.held.size() == 2);

      var resume = stall(caller, other.destination("other.test"));
      provider.held.remove().run();
      provider.stopReading();
      Thread.sleep(TIMEOUT.plus(STALL));
      resumeAndLook(resume, caller, destination);

      assertThat(caller.transitNanos(destination)).isGreaterThan(TIMEOUT.plus(STALL).toNanos());
      assertThat(unanswered.join()).isEqualTo("SILENT");
      assertThat(System.nanoTime() - sentAtNanos).isGreaterThan(2 * TIMEOUT.toNanos());
    }
  }

  @Test
  void aStallThatFilledNoSocketCausesNeitherDoubtNorDelay() throws Exception {
    try (var provider = new Provider(Wire.HTTP_2, certificate);
        var caller = caller()) {
      Destination destination = patient(provider);
      var room = new WatchedRoom();
      var _ = caller.start(new Attempt(destination, "/held", "key", new byte[0], null, room));
      await().atMost(PATIENCE).until(() -> provider.held.size() == 1);

      var resume = stall(caller, destination);
      provider.stopReading();
      Thread.sleep(STALL);
      resumeAndLook(resume, caller, destination);

      assertThat(room.isAnswering).isFalse();
      assertThat(caller.transitNanos(destination)).isEqualTo(Transit.NANOS_MIN);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HTTP_1", "HTTP_1_TLS"})
  void aCallIsNotWrittenToAnIdleConnectionWhoseCloseIsUnread(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var other = new Provider(Wire.HTTP_1, certificate);
        var caller = caller()) {
      assertThat(caller.kindOf(patient(provider), "/charges").join()).isEqualTo("200");
      var resume = stall(caller, other.destination("other.test"));
      provider.hangUp();
      await().atMost(PATIENCE).until(() -> provider.connected() == 0);

      var next = caller.kindOf(patient(provider), "/charges");
      caller.flush();
      resume.complete(true);

      assertThat(next.join()).isEqualTo("200");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCallAsksForAnAnswerThatIsNotCompressed(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      assertThat(caller.call(patient(provider), "/accepted")).isEqualTo("200 identity");
    }
  }

  @ParameterizedTest
  @EnumSource
  void anAnswerThatIsCompressedAnywayIsReadWithinTheBoundsOfAnyOther(Wire wire) throws Exception {
    try (var provider = new Provider(wire, certificate);
        var caller = caller()) {
      Destination to = patient(provider);
      var cramped =
          new Attempt(to, "/gzip", "key", "900000".getBytes(ISO_8859_1), null, it -> it < 100_000);

      assertThat(caller.start(to, "/gzip", "key", "3").join()).isEqualTo("200 xxx");
      assertThat(caller.start(to, "/deflate", "key", "70000").join())
          .isEqualTo("200 " + "x".repeat(70_000));
      assertThat(caller.start(to, "/gzip", "key", "20000000").join()).isEqualTo("oversized 200");
      assertThat(caller.start(cramped).join()).startsWith("failed: there is no room");
    }
  }

  private static final class WatchedRoom implements Room {
    final AtomicBoolean isAnswering = new AtomicBoolean();
    volatile Runnable cutOff = () -> {};

    @Override
    public void onSent(Runnable cutOff) {
      this.cutOff = cutOff;
    }

    @Override
    public boolean tryHold(int bytes) {
      return true;
    }

    @Override
    public void setAnswering(boolean hasBegun) {
      isAnswering.set(hasBegun);
    }
  }

  /** Stops the caller's one thread inside a read, until the result is completed. */
  private static CompletableFuture<Boolean> stall(Caller caller, Destination destination) {
    var stalled = new CompletableFuture<Boolean>();
    var resume = new CompletableFuture<Boolean>();
    Room room = _ -> !stalled.complete(true) || resume.join();
    var _ =
        caller.start(
            new Attempt(destination, "/size", "key", "1000".getBytes(ISO_8859_1), null, room));
    await().atMost(PATIENCE).until(stalled::isDone);
    return resume;
  }

  /** Returns once a timer could fire. */
  private static void resumeAndLook(
      CompletableFuture<Boolean> resume, Caller caller, Destination destination) {
    long wokenAtNanos = System.nanoTime();
    resume.complete(true);
    await()
        .atMost(PATIENCE)
        .until(() -> System.nanoTime() - wokenAtNanos > caller.unreadNanos(destination));
  }

  /** Has the provider hold an answer that is enough for its socket to count as full. */
  private static void holdLargeAnswer(Provider provider, Caller caller, Destination destination) {
    var _ = caller.start(destination, "/held", "key", "x".repeat(40_000));
    await().atMost(PATIENCE).until(() -> provider.held.size() == 1);
  }

  private static Destination patient(Provider provider) {
    return provider.destination().withTimeout(PATIENCE);
  }

  private static Caller caller() throws Exception {
    return new Caller(1, 100, Caller.LOOPBACK, trust());
  }

  private static OutsideTls trust() throws Exception {
    return new OutsideTls(certificate.trust());
  }
}
