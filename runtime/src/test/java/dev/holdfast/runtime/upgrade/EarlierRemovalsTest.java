package dev.holdfast.runtime.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Retired;
import dev.holdfast.codec.Codec;
import dev.holdfast.codec.Schema;
import dev.holdfast.codec.SchemaConflictException;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.AppDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** A class stays retired for the whole JVM, so each test has its own without the note. */
class EarlierRemovalsTest {
  private record Noted(long amount, String note) {}

  private record Grown(long amount, String note, long fee) {}

  @Retired("note")
  private record Tidied(long amount, long fee) {}

  private static final JarSchema NOTED = jar(Noted.class);

  private final byte[] noted = Codec.of(Noted.class).encode(new Noted(30, "n"));
  private SchemaHistory history;

  @Test
  void aComponentThatAnEarlierReleaseLetAJarRemoveCountsAsRetired() {
    record Bid(long amount) {}
    JarSchema bids = jar(Bid.class);
    earlierReleaseRan(List.of(NOTED, bids), List.of(NOTED, bids));

    start(bids);

    assertThat(Codec.of(Bid.class).decode(noted)).isEqualTo(new Bid(30));
    var stored = new Decoder(noted);
    assertThat(Codec.of(Bid.class).holdsRetired(Schema.read(stored), stored)).isTrue();
    assertWaits(Noted.class, Codec.of(Bid.class).encode(new Bid(40)));
    assertThatThrownBy(() -> start(jar(Grown.class))).hasMessageContaining("has retired");
    start(jar(Tidied.class));
  }

  @Test
  void aRemovalCountsAsRetiredThoughTheHistoryKeptOnlyTheVersionBeforeIt() {
    record Bid(long amount) {}
    record Bids(List<Bid> all) {}
    record NotedBids(List<Noted> all) {}
    JarSchema before = jar(NotedBids.class);
    JarSchema after = jar(Bids.class);
    earlierReleaseRan(List.of(before, after), List.of(before));

    start(after);

    byte[] stored = Codec.of(NotedBids.class).encode(new NotedBids(List.of(new Noted(30, "n"))));
    assertThat(Codec.of(Bids.class).decode(stored).all()).containsExactly(new Bid(30));
    assertThat(history.jars()).containsExactly(before.fingerprint(), after.fingerprint());
  }

  @Test
  void aRemovalIsRememberedOnceALaterJarHasRun() {
    record Bid(long amount) {}
    record BidAfterARestart(long amount) {}
    earlierReleaseRan(List.of(NOTED, jar(Bid.class)), List.of(NOTED));
    start(jar(Bid.class));
    start(jar(Tidied.class));

    start(jar(BidAfterARestart.class));

    assertThat(Codec.of(BidAfterARestart.class).decode(noted).amount()).isEqualTo(30);
  }

  @Test
  void aRemovalCountsAsRetiredThoughTheEarlierReleaseRolledBackToItsJar() {
    record Bid(long amount) {}
    List<JarSchema> jars = List.of(NOTED, jar(Bid.class), jar(Tidied.class));
    earlierReleaseRan(jars, jars);

    start(jar(Bid.class));

    assertThat(Codec.of(Bid.class).decode(noted)).isEqualTo(new Bid(30));
    assertWaits(Bid.class, Codec.of(Tidied.class).encode(new Tidied(30, 1)));
  }

  @Test
  void aJarThatIsOlderThanAComponentDoesNotRetireIt() {
    record Bid(long amount) {}
    List<JarSchema> jars = List.of(jar(Bid.class), NOTED);
    for (List<JarSchema> kept : List.of(jars, List.of(NOTED))) {
      earlierReleaseRan(jars.subList(0, 1), jars.subList(0, 1));
      SchemaHistory oldCopy = history;
      earlierReleaseRan(jars, kept);
      history = history.merge(oldCopy);

      start(jar(Bid.class));

      assertWaits(Bid.class, noted);
    }
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void aRemovalCountsAsRetiredThoughItsHistoryWasCompactedAndRolledBack() {
    record Bid(long amount) {}
    earlierReleaseRan(List.of(NOTED, jar(Bid.class), jar(Tidied.class)), List.of(NOTED));

    start(jar(Bid.class));

    assertWaits(Bid.class, noted);
    Assumptions.abort("known bug: journal/bugs/a-removed-component-was-shut-by-an-upgrade.md");
  }

  @Test
  void aComponentThatALaterJarTookBackIsNotRetired() {
    record Bid(long amount) {}
    List<JarSchema> jars = List.of(NOTED, jar(Bid.class), jar(Grown.class));
    earlierReleaseRan(jars, jars);

    start(jar(Bid.class));

    assertWaits(Bid.class, noted);
  }

  private void earlierReleaseRan(List<JarSchema> jars, List<JarSchema> kept) {
    var out = new Encoder();
    out.list(jars, (jar, _) -> out.text(jar.fingerprint()));
    out.list(
        kept.stream().flatMap(jar -> jar.declarations().stream()).distinct().toList(),
        Declaration::write);
    history = SchemaHistory.decode(out.toBytes());
  }

  private void start(JarSchema jar) {
    JarSchema amended = jar.retiringRemovalsIn(history.admit(jar));
    history = SchemaHistory.decode(history.admit(amended).encode());
  }

  private static void assertWaits(Class<?> reader, byte[] stored) {
    assertThatThrownBy(() -> Codec.of(reader).decode(stored))
        .isInstanceOf(SchemaConflictException.class);
  }

  private static JarSchema jar(Class<?> best) {
    return JarSchema.of(
        AppDefinition.of(app -> app.type("auction", self -> self.cell("best", best)), Map.of()));
  }
}
