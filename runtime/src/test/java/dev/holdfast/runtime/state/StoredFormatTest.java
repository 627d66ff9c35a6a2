package dev.holdfast.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.runtime.port.CallTransport;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.ParkedEvent;
import dev.holdfast.runtime.queue.Index;
import dev.holdfast.runtime.rig.Rig;
import dev.holdfast.runtime.rig.Sample;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Serves small shards that earlier builds stored, one for each format of the data folder that this
 * build opens. If it cannot, then it cannot serve their disks and backups either. Never change a
 * sample. For a new format, add its number here, and the test writes its sample.
 */
class StoredFormatTest {
  /** Only these samples may be written anew, and only if values have changed and no encoding. */
  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void whatThisBuildWritesDoesNotChangeUnnoticed(int format) throws IOException {
    Sample written = ofThisBuild(format);
    String name = "written-in-format-" + format + ".txt";

    assertThat(written.rows())
        .as("New encodings need a new format. If only values differ, delete the sample " + name)
        .containsExactlyElementsOf(Sample.pinned(name, () -> written).rows());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 6})
  void aShardThatAnEarlierBuildStoredIsServed(int format) throws IOException {
    Sample sample = sample("shard-of-format-" + format + ".txt");
    assertThat(sample.rows().stream().map(row -> HexFormat.fromHexDigits(row, 0, 2)).distinct())
        .as("kinds of row")
        .containsAll(format < 6 ? List.of(1, 2, 3, 4, 5, 6, 7) : List.of(8, 9, 10, 11, 12, 13, 16));
    var rig = new Rig();
    ObjectRequest keyed = keyedRequest(rig);
    sample.loadInto(rig);
    rig.service = call -> call.answer(200, "ok");
    rig.takeOver(rig.b);
    rig.passMillis(60_000);

    assertThat(rig.b.send(keyed).body).isEqualTo("1");
    assertThat(rig.b.send(rig.get("x", x -> x.count.get() + x.label.get().orElseThrow())).body)
        .isEqualTo("\"1cell\"");
    assertThat(rig.diary("x")).containsExactlyInAnyOrder("charge=ok", "timer", "note=4");
    assertThat(rig.diary("y")).containsExactly("delivered", "open");
    assertThat(rig.b.send(rig.get("suspended", _ -> "")).status).isEqualTo(503);
    assertThat(rig.parked()).map(ParkedEvent::object).contains(thing("parked"));
    rig.retry("parked");
    rig.passMillis(1000);
    assertThat(rig.diary("parked")).containsExactlyInAnyOrder("bad", "bad", "bad=ok");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 6})
  void aStoredPlainTimerGuardsItsObjectsStoredCalls(int format) throws IOException {
    var rig = new Rig();
    sample("shard-of-format-" + format + ".txt").loadInto(rig);

    takeOverInAnOutage(rig);

    assertThat(rig.diary("x")).containsExactly("note=4", "charge=ok", "timer");
  }

  @Test
  void storedTimersThatAreWaitingFireAfterTheirCallsAnswer() throws IOException {
    var rig = new Rig();
    sample("shard-of-format-6.txt").loadInto(rig);

    takeOverInAnOutage(rig);

    assertThat(rig.diary("waiting")).containsExactly("broken=ok", "named", "plain");
  }

  @Test
  void workOfFormatFiveKeepsItsKeysItsDoubtsAndItsOrder() throws IOException {
    var rig = new Rig();
    sample("work-of-format-5.txt").loadInto(rig);
    var keys = new TreeMap<String, String>();
    rig.takeOver(rig.b);
    rig.retry("garbled");
    rig.passMillis(60_000);
    rig.calls.forEach(call -> keys.put(call.request(), call.attempt().idempotencyKey()));

    assertThat(keys)
        .hasToString("{garbled=1vtcp9gcdpulw-4, new=1vtcp9gcdpulw-2, old=1vtcp9gcdpulw-1}");
    assertThat(rig.b.shards.callsInDoubt()).isEqualTo(4);
    assertThat(List.of("reborn", "garbled", "thrown")).allMatch(id -> rig.diary(id).isEmpty());
    assertThat(rig.parked()).map(ParkedEvent::failure).anyMatch(it -> it.endsWith("bad=ok"));

    rig.calls.forEach(call -> call.answer(200, "ok"));
    List.of("thrown", "asleep").forEach(rig::retry);
    rig.passMillis(100);

    assertThat(rig.diary("reborn")).containsExactly("new=ok", "expiry");
    assertThat(rig.diary("garbled")).containsExactly("garbled=ok", "expiry");
    assertThat(rig.diary("thrown")).containsExactly("bad=ok", "expiry");
    assertThat(rig.diary("asleep")).containsExactly("z", "a");
    assertThat(rig.store.countWork()).isZero();
    assertThat(List.of(1, 3, 4, 6)).allMatch(kind -> rig.store.count(Index.START.tag(kind)) == 0);
  }

  /** Two owners left them open, and y had handled the first, of which its sender never heard. */
  @Test
  void messagesOfFormatFiveArriveOnceAndAheadOfNewOnes() throws IOException {
    var rig = new Rig();
    rig.takeOver(rig.b);
    sample("messages-of-format-5.txt").loadInto(rig);
    assertThat(rig.store.count(Index.START.tag(5))).isEqualTo(8);

    rig.beginTakeOver(rig.a);
    ObjectRequest another =
        rig.post(
            "x",
            x -> {
              x.notes.send("y", "new");
              return "done";
            });
    rig.a.send(another.withKey("not in the sample", false));
    rig.retry("parked");
    rig.passMillis(1000);

    assertThat(rig.diary("y"))
        .containsExactly("unacknowledged", "first owner", "second owner", "new");
    assertThat(rig.diary("x")).containsExactly("answered=8", "asked=5");
    assertThat(rig.diary("w")).containsExactly("last words");
    assertThat(rig.diary("parked")).containsExactly("bad", "behind", "open");
    assertThat(rig.store.countWork()).isZero();
    assertThat(rig.store.count(Index.START.tag(5))).isZero();
  }

  private static void takeOverInAnOutage(Rig rig) {
    rig.service = call -> call.answer(503, "down");
    rig.takeOver(rig.b);
    rig.passMillis(60_000);
    rig.service = call -> call.answer(200, "ok");
    rig.passMillis(5000);
  }

  private static Sample sample(String name) throws IOException {
    return Sample.pinned(name, () -> ofThisBuild(Integer.MAX_VALUE));
  }

  private static Sample ofThisBuild(int format) {
    var rig = new Rig();
    rig.format = format;
    rig.a.send(keyedRequest(rig));
    rig.poison.addAll(List.of("bad", "bad=ok"));
    rig.service = call -> call.answer(200, "ok");
    rig.turn("parked", it -> it.timers.set("bad", Duration.ZERO));
    rig.turn("parked", it -> it.calls.post("/", "bad"));
    rig.turn("sender", it -> it.notes.send("parked", "bad"));
    rig.turn("x", x -> x.notes.send("y", "delivered"));
    rig.passMillis(30_000);
    rig.engine().objects().quarantine().suspend(thing("suspended"));
    rig.engine().messages().hold();
    rig.service = rig.calls::add;
    rig.turn(
        "waiting",
        it -> {
          it.timers.set("named", Duration.ofMillis(50), List.of(it.calls.start("/", "broken")));
          it.timers.set("plain", Duration.ofMillis(50));
        });
    rig.calls
        .getFirst()
        .done()
        .accept(new CallTransport.Failed(CallTransport.Failure.BROKEN, "reset"));
    rig.turn(
        "x",
        x -> {
          x.label.set("cell");
          x.timers.set("timer", Duration.ofSeconds(5));
          x.calls.post("/charges", "charge");
          x.notes.send("y", "open");
          x.lengths.send("y", "note");
        });
    rig.passMillis(100);

    return Sample.of(rig);
  }

  /** A rig numbers its requests' paths, so this must be its first. */
  private static ObjectRequest keyedRequest(Rig rig) {
    return rig.post("x", x -> x.count.next()).withKey("key", false);
  }

  private static ObjectAddress thing(String id) {
    return new ObjectAddress("thing", id);
  }
}
