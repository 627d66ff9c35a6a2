package dev.holdfast.runtime.forward;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import java.util.ArrayList;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class AttemptsTest {
  private static final Errand READ =
      new Errand.Request(
          new ObjectRequest(new ObjectAddress("thing", "x"), "GET", "/", new byte[0], null, false));

  @Test
  void itBehavesLikeASortedMapWhoseKeysAreNeverUsedAgain() {
    var random = new Random(1);
    var attempts = new Attempts();
    var model = new TreeMap<Long, Invocation>();
    long newest = 0;
    for (int step = 0; step < 50_000; step++) {
      boolean filling = step / 500 % 2 == 0;
      if (model.isEmpty() || random.nextInt(10) < (filling ? 6 : 3)) {
        var invocation = new Invocation(READ, _ -> {});
        long number = attempts.add(invocation);
        assertThat(number).isGreaterThan(newest);
        newest = number;
        model.put(number, invocation);
      } else if (random.nextInt(20) == 0) {
        assertThat(attempts.removeOldest()).isSameAs(model.pollFirstEntry().getValue());
      } else {
        long number = new ArrayList<>(model.keySet()).get(random.nextInt(model.size()));
        assertThat(attempts.remove(number)).isSameAs(model.remove(number));
      }
      attempts.trim();

      long any = random.nextBoolean() ? newest - random.nextInt(300) : random.nextInt(3);
      assertThat(attempts.get(any)).isSameAs(model.get(any));
      assertThat(attempts.oldest()).isSameAs(model.isEmpty() ? null : model.get(model.firstKey()));
    }
  }
}
