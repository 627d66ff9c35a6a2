package dev.holdfast.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.cluster.NodeId;
import dev.holdfast.replication.port.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockPollTest {
  private static final long HOUR = 3_600_000;

  private final Queue<Runnable> inFlight = new ArrayDeque<>();
  private final List<String> sent = new ArrayList<>();
  private final Host a = new Host("a");
  private final Host b = new Host("b");
  private final Host c = new Host("c");
  private final List<Host> up = new ArrayList<>(List.of(a, b, c));
  private long trueMillis = 100 * HOUR;
  private int linkVersion = 11;

  @ParameterizedTest
  @ValueSource(longs = {-HOUR, HOUR})
  void oneWrongClockIsOutvotedAndMisleadsNobody(long error) {
    a.startWith(error);
    poll(2);

    assertThat(up).allMatch(Host::isRight);
  }

  @Test
  void aMinorityIsOutvotedThoughItHasTheFirstNames() {
    IntStream.range(3, 13).forEach(it -> up.add(new Host("n" + it)));
    up.subList(0, 6).forEach(it -> it.startWith(-HOUR));
    for (int second = 0; second < 6; second++) {
      poll(1);
      assertThat(up.subList(6, 13)).allMatch(Host::isRight);
    }

    assertThat(up).allMatch(Host::isRight);
  }

  @Test
  void aCorrectionOutlastsAPause() {
    a.startWith(-HOUR);
    poll(2);
    trueMillis += 6_000;
    poll(1);

    assertThat(up).allMatch(Host::isRight);
  }

  @Test
  void twoThatDisagreeKeepWhatTheThirdLastDecided() {
    a.startWith(-HOUR);
    poll(2);
    up.remove(c);
    poll(3);
    assertThat(up).allMatch(Host::isRight);

    a.errorMillis = 0;
    poll(1);
    assertThat(up).allMatch(Host::isRight);
  }

  @Test
  void readingsThatSatOutAPauseAreIgnored() {
    up.forEach(Host::next);
    trueMillis += HOUR;
    poll(1);

    assertThat(up).allMatch(Host::isRight);
  }

  @Test
  void theseAreTheBytesOfLinkVersion11AndAnEarlierLinkGetsNone() {
    trueMillis = 5;
    b.errorMillis = 1;
    up.remove(c);
    a.next();
    inFlight.remove().run();
    linkVersion = 10;
    a.next();

    assertThat(sent).containsExactly("f705", "f70506");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void clocksThatGoBackMisleadNobodyForAMomentAndNorDoesTheirRepair(int hosts) {
    poll(2);
    for (long error : new long[] {-HOUR, 0}) {
      up.subList(0, hosts).forEach(it -> it.errorMillis = error);
      for (int second = 0; second < 3; second++) {
        poll(1);

        assertThat(up).allMatch(Host::isRight);
      }
    }
  }

  @Test
  void clocksThatWereFastOneAfterAnotherMakeNoMajority() {
    for (Host host : up) {
      host.errorMillis = HOUR;
      poll(3);
      host.errorMillis = 0;
      poll(3);

      assertThat(up).allMatch(Host::isRight);
    }
  }

  @Test
  void aClockThatIsPutRightAgreesWithItsOnlyPeerAgain() {
    up.remove(c);
    a.errorMillis = HOUR;
    poll(3);
    a.errorMillis = 0;
    poll(2);

    assertThat(up).allMatch(Host::isRight);
  }

  private void poll(int times) {
    for (int i = 0; i < times; i++) {
      while (!inFlight.isEmpty()) {
        inFlight.remove().run();
      }
      trueMillis += 1_000;
      up.forEach(Host::next);
    }
  }

  private final class Host implements Network {
    final NodeId id;
    long errorMillis;
    long correctionMillis;
    ClockPoll poll = newPoll();

    Host(String name) {
      id = new NodeId(name);
    }

    ClockPoll newPoll() {
      return new ClockPoll(
          this, new ForwardClock(() -> trueMillis + errorMillis, () -> trueMillis * 1_000_000));
    }

    void startWith(long error) {
      errorMillis = error;
      poll = newPoll();
    }

    void next() {
      correctionMillis = poll.next(up.stream().map(it -> it.id).filter(it -> !it.equals(id)));
    }

    boolean isRight() {
      return errorMillis + correctionMillis == 0;
    }

    @Override
    public void send(NodeId to, Lane lane, byte[] frame) {
      sent.add(HexFormat.of().formatHex(frame));
      up.stream()
          .filter(it -> it.id.equals(to))
          .forEach(it -> inFlight.add(() -> it.poll.onFrame(id, frame)));
    }

    @Override
    public boolean hasRoom(NodeId to) {
      return true;
    }

    @Override
    public boolean speaks(NodeId node, int version) {
      return version <= linkVersion;
    }
  }
}
