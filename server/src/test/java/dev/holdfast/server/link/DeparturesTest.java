package dev.holdfast.server.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  private long nowMillis;
  private long lingerNanos = TimeUnit.MILLISECONDS.toNanos(2);
  private final Departures departures =
      new Departures(() -> TimeUnit.MILLISECONDS.toNanos(nowMillis), () -> lingerNanos);
  private final List<String> packets = new ArrayList<>();
  private final Departures.Sender a = () -> packets.add("a at " + nowMillis);
  private final Departures.Sender b = () -> packets.add("b at " + nowMillis);

  @Test
  void framesAtLeisureShareTheNextAwaitedPacketOfTheirOwnLink() {
    departures.atLeisure(a);
    departures.atLeisure(b);
    passMillis(10);
    departures.afterBurst(a);
    passMillis(100);

    assertThat(packets).containsExactly("a at 10", "b at 40");
  }

  @Test
  void laterFramesAtLeisureDoNotProlongTheWait() {
    departures.atLeisure(a);
    passMillis(30);
    departures.atLeisure(a);
    passMillis(100);

    assertThat(packets).containsExactly("a at 40");
  }

  @Test
  void nothingWaitsOnALoopThatDoesNotLinger() {
    lingerNanos = 0;
    departures.atLeisure(a);
    departures.flush();

    assertThat(packets).containsExactly("a at 0");
  }

  private void passMillis(int millis) {
    for (int i = 0; i < millis; i++) {
      departures.flush();
      nowMillis++;
    }
  }
}
