package dev.holdfast.server.node;

import static dev.holdfast.server.node.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Application;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** {@code inspect --state} on objects that are busy, or hold what their users chose. */
@Timeout(300)
class InspectStateIT {
  private static final List<String> KEYS =
      List.of("\"q\"", "--json", "@file", "a\tz", "a b", "it's", "é", "ë");

  private static TestCluster cluster;
  private static ServerSocket silentBank;

  public static final class Shelves implements Application {
    @Override
    public void define(Definition app) {
      app.destination(
          Destination.at("bank", URI.create("http://127.0.0.1:" + silentBank.getLocalPort()))
              .withTimeout(Duration.ofHours(1)));
      app.type("shelf", Shelf::new)
          .post("/shelves/{id}/count", (shelf, _) -> shelf.count())
          .post("/shelves/{id}/calls", (shelf, _) -> shelf.makeLargeCalls())
          .post("/shelves/{id}/keys", (shelf, _) -> shelf.storeOddKeys())
          .post("/shelves/{id}/values", (shelf, _) -> shelf.storeOddValues());
    }
  }

  record Odd(BigDecimal number, Map<String, String> names) {}

  static final class Shelf {
    private final List<OrderedMap<String, Long>> maps;
    private final Cell<Odd> odd;
    private final Calls<Odd> calls;

    Shelf(Context self) {
      maps =
          IntStream.range(0, 60)
              .mapToObj(i -> self.map("m" + i, String.class, Long.class))
              .toList();
      odd = self.cell("odd", Odd.class);
      calls = self.calls("sent", "bank", Odd.class, Void.class, (_, _) -> {});
    }

    Reply count() {
      maps.forEach(map -> map.put("n", map.get("n").orElse(0L) + 1));
      return Reply.noContent();
    }

    Reply makeLargeCalls() {
      for (int i = 0; i < 5; i++) {
        calls.post("/" + i, new Odd(BigDecimal.ONE, Map.of("", "x".repeat(400_000))));
      }
      return Reply.noContent();
    }

    Reply storeOddKeys() {
      KEYS.forEach(key -> maps.getFirst().put(key, (long) KEYS.indexOf(key)));
      return Reply.noContent();
    }

    Reply storeOddValues() {
      odd.set(
          new Odd(
              new BigDecimal("1.0001").pow(365),
              Map.of("\ud83d", "half", "k".repeat(60_000), "long")));
      calls.post("/", new Odd(new BigDecimal("1E+2000"), Map.of("\ud83d", "half")));
      return Reply.noContent();
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    silentBank = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
    cluster = new TestCluster(folder, Shelves.class, "--shards=3");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
    silentBank.close();
  }

  @Test
  void noAnswerShowsHalfATurn() throws InterruptedException {
    post("/shelves/busy/count");
    var isOver = new AtomicBoolean();
    Thread writer =
        Thread.startVirtualThread(() -> {
          while (!isOver.get()) {
            cluster.call("POST", "/shelves/busy/count");
          }
        });
    try {
      for (int look = 0; look < 100; look++) {
        String state = cluster.output("inspect", "shelf/busy", "--state", "--json");

        assertThat(Set.copyOf(JsonMapper.shared().readTree(state).findValues("value"))).hasSize(1);
      }
    } finally {
      isOver.set(true);
      writer.join();
    }
  }

  @Test
  void followingEachHintShowsEachEntryOnce() {
    post("/shelves/keys/keys");
    var seen = new ArrayList<String>();

    for (String after = "--after=!"; after != null; ) {
      String page =
          cluster.output("inspect", "shelf/keys", "--state", "--name=m0", "--limit=1", after);
      Matcher entry =
          Pattern.compile("\"  (\\d)\n(?:  and more: --name m0 --after.(.*))?").matcher(page);
      assertThat(entry.find()).as(page).isTrue();
      seen.add(KEYS.get(Integer.parseInt(entry.group(1))));
      after = entry.group(2) == null ? null : "--after=" + asAShellReads(entry.group(2));
    }

    assertThat(seen).isEqualTo(KEYS);
  }

  /** The larger limit meets the bound on a page's bytes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void followingEachHintShowsEachCallOnce(int limit) {
    post("/shelves/" + limit + "/calls");
    String object = "shelf/" + limit;
    var hints = Pattern.compile("and more: --name '(.*)' (--after=.*)");
    String page = cluster.output("inspect", object, "--state", "--limit=" + limit);
    var all = new StringBuilder(page);

    for (Matcher hint = hints.matcher(page); hint.find(); hint = hints.matcher(page)) {
      page =
          cluster.output(
              "inspect",
              object,
              "--state",
              "--limit=" + limit,
              "--name",
              hint.group(1),
              hint.group(2));
      all.append(page);
    }

    assertThat(
            Pattern.compile("/\\d under the key \\S+")
                .matcher(all)
                .results()
                .map(MatchResult::group)
                .toList())
        .doesNotHaveDuplicates()
        .map(call -> call.substring(0, 2))
        .containsOnly("/0", "/1", "/2", "/3", "/4");
  }

  @Test
  void valuesBeyondTheBoundsOnAStrangersJsonAreShown() {
    post("/shelves/odd/values");

    assertThat(cluster.output("inspect", "shelf/odd", "--state"))
        .contains("1.0371", "\"half\"", "\"long\"", "1E+2000");
  }

  private static String asAShellReads(String word) {
    return word.replaceAll("^'|'$", "").replace("'\\''", "'");
  }

  private static void post(String path) {
    await(() -> cluster.call("POST", path).statusCode() == 204);
  }
}
