package dev.holdfast.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PlainRecordsTest {
  record Settled(long count, String name, String note, String more, List<String> tags) {
    Settled {
      Objects.requireNonNull(name);
      Objects.requireNonNull(more, "more");
      note = Objects.requireNonNullElse(note, "");
      tags = List.copyOf(tags);
    }
  }

  record Crossed(String first, String second) {
    Crossed {
      first = Objects.requireNonNullElse(second, "");
    }
  }

  record Growing(String name) {
    Growing {
      name = Objects.requireNonNullElse(name, "") + "!";
    }
  }

  record Choosy(String name, String other) {
    Choosy {
      if (other == null) {
        name = Objects.requireNonNullElse(name, "");
      }
    }
  }

  @Test
  void aConstructorThatOnlySettlesItsComponentsNeedsNoTrial() {
    assertThat(PlainRecords.isPlain(Settled.class)).isTrue();
  }

  @Test
  void oneThatDoesAnythingMoreIsTried() {
    assertThat(List.of(Crossed.class, Growing.class, Choosy.class))
        .noneMatch(PlainRecords::isPlain);
  }
}
