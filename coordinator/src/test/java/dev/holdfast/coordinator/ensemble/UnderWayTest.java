package dev.holdfast.coordinator.ensemble;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnderWayTest {
  private final List<String> aborted = new ArrayList<>();
  private final Acquaintances known = Acquaintances.of(Ensemble.onLoopback(3, 7000));
  private final UnderWay<String> underWay = new UnderWay<>(8, known, aborted::add);

  @Test
  void aFloodWithAnAddressForEachConnectionPushesOutNoMemberAndNoNodeThatHasBeenHere() {
    known.add(host(1));
    underWay.enter("member", InetAddress.ofLiteral("127.0.0.1"));
    underWay.enter("node", host(1));
    underWay.enter("its second", host(1));

    IntStream.range(10, 250).forEach(i -> underWay.enter("stranger" + i, host(i)));

    assertThat(aborted).hasSize(243 - 8).allMatch(it -> it.startsWith("stranger"));
  }

  @Test
  void aFloodFromAKnownAddressDoesNotPushOutANewNode() {
    known.add(host(1));
    underWay.enter("new node", host(2));

    IntStream.range(0, 100).forEach(i -> underWay.enter("stranger" + i, host(1)));

    assertThat(aborted).doesNotContain("new node");
  }

  @Test
  void aFloodFromAFewAddressesPushesOutOnlyItsOwnHandshakes() {
    underWay.enter("member", host(1));

    IntStream.range(0, 1000).forEach(i -> underWay.enter("stranger" + i, host(10 + i % 3)));

    assertThat(aborted).hasSize(1001 - 8).doesNotContain("member").doesNotHaveDuplicates();
  }

  @Test
  void amongEqualsTheOldestMakesWay() {
    IntStream.range(0, 10).forEach(i -> underWay.enter("h" + i, host(i)));

    assertThat(aborted).containsExactly("h0", "h1");
  }

  @Test
  void handshakesThatHaveEndedDoNotCountAgainstTheirAddress() {
    for (int i = 0; i < 100; i++) {
      underWay.enter("earlier" + i, host(1));
      underWay.leave("earlier" + i);
    }
    underWay.enter("member", host(1));

    IntStream.range(0, 8).forEach(i -> underWay.enter("stranger" + i, host(2)));

    assertThat(aborted).containsExactly("stranger0");
  }

  private static InetAddress host(int number) {
    return InetAddress.ofLiteral("10.0.0." + number);
  }
}
