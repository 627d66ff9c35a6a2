package dev.holdfast.runtime.app;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.ObjectAddress;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A hash map withstands keys of one hash code only if they have an order. */
class CollidingIdsTest {
  @Test
  void theOrderOfAddressesTellsApartThoseThatTheHashCodeDoesNot() {
    var colliding =
        List.of("AaAa", "AaBB", "BBAa", "BBBB").stream()
            .map(id -> new ObjectAddress("show", id))
            .toList();

    assertThat(colliding.stream().map(Object::hashCode).distinct()).hasSize(1);
    assertThat(new TreeSet<>(colliding)).hasSize(4);
  }

  @Test
  void aTopicHasAnOrderLikeTheAddressThatItHolds() throws ClassNotFoundException {
    assertThat(Comparable.class)
        .isAssignableFrom(Class.forName("dev.holdfast.runtime.serving.feed.Topic"));
  }
}
