package dev.holdfast.testkit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Sender;
import dev.holdfast.api.Timers;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is accepted reads back the same, before and after a takeover. */
class ReadBackTest {
  private static final int VALUES = 60;

  enum Suit {
    HEARTS,
    SPADES {}
  }

  record Part(String name, int[] numbers, Optional<Suit> suit) {}

  record Everything(
      boolean flag,
      int small,
      long large,
      double real,
      Boolean boxedFlag,
      Integer boxedSmall,
      Long boxedLarge,
      Double boxedReal,
      String text,
      Suit suit,
      Instant when,
      Duration length,
      UUID id,
      byte[] bytes,
      long[] longs,
      Part part,
      Optional<String> maybe,
      Map<String, List<Part>> byText,
      Map<Long, Optional<Double>> byNumber,
      Map<Instant, Suit> byTime,
      List<Everything> more) {}

  record Page(List<String> ids, String next) {}

  private final Generator generator = new Generator(1);

  /** What the handlers have been given, by where it came from. */
  private final Map<String, List<String>> given = new HashMap<>();

  private Class<Object> type = untyped(String.class);
  private Class<Object> keyType = untyped(Long.class);
  private Consumer<Box> script = _ -> {};

  @RegisterExtension final TestCluster cluster = TestCluster.of(this::define);

  static Stream<Class<?>> storedTypes() {
    return Stream.of(
        Boolean.class,
        Integer.class,
        Long.class,
        Double.class,
        String.class,
        Instant.class,
        Duration.class,
        UUID.class,
        BigDecimal.class,
        Suit.class,
        byte[].class,
        int[].class,
        long[].class,
        Everything.class);
  }

  @ParameterizedTest
  @MethodSource("storedTypes")
  void valuesOfCellsMapsMessagesQuestionsAndCalls(Class<?> stored) {
    type = untyped(stored);
    List<Object> values = Stream.generate(() -> generator.next(type)).limit(VALUES).toList();
    cluster.service("echo").answer(_ -> 1);

    for (Object value : values) {
      run(box -> {
        box.cell.set(value);
        box.map.put((long) given("cell").size(), value);
        note("cell", box.cell.get().orElseThrow());
      });
    }
    run(box -> {
      box.map.entries().forEach(entry -> note("map before", entry.getValue()));
      values.forEach(value -> box.notes.send("other", value));
      values.forEach(value -> box.echoes.send("other", value));
      values.forEach(value -> box.calls.post("/", value));
    });
    cluster.crashOwner();
    cluster.advance(Duration.ofSeconds(2));
    run(box -> {
      box.map.entries().forEach(entry -> note("map after", entry.getValue()));
      note("cell after", box.cell.get().orElseThrow());
    });

    List<String> expected = values.stream().map(ReadBackTest::exactly).toList();
    assertThat(given("cell after")).containsExactly(expected.getLast());
    for (String place : List.of("cell", "map before", "map after")) {
      assertThat(given(place)).as(place).isEqualTo(expected);
    }
    // A turn that the crash took back has been noted too, and runs again.
    for (String place : List.of("message", "question", "answer", "call")) {
      assertThat(given(place)).as(place).hasSameElementsAs(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Integer.class, Long.class, String.class})
  void keysOfMapsInTheirOrder(Class<?> stored) {
    keyType = untyped(stored);
    var expected = new TreeMap<Object, Object>(ReadBackTest::compareKeys);
    for (int i = 0; i < 10 * VALUES; i++) {
      expected.put(generator.next(keyType), "value " + i);
    }
    Consumer<Box> check =
        box -> {
          expected.forEach((key, value) -> {
            assertThat(box.map.get(key)).contains(value);
            assertThat(box.map.after(key, 1))
                .isEqualTo(Stream.ofNullable(expected.higherEntry(key)).toList());
          });
          assertThat(box.map.entries()).containsExactlyElementsOf(expected.entrySet());
        };

    run(((Consumer<Box>) box -> expected.forEach(box.map::put)).andThen(check));
    cluster.crashOwner();
    run(check);
  }

  @Test
  void namesOfTimers() {
    var names = new TreeSet<String>();
    IntStream.range(0, 5 * VALUES).forEach(_ -> names.add(generator.next(String.class)));

    run(box -> names.forEach(name -> box.timers.set(name, Duration.ofMinutes(1))));
    cluster.crashOwner();
    cluster.advance(Duration.ofMinutes(2));

    assertThat(given("timer"))
        .containsExactlyInAnyOrderElementsOf(names.stream().map(ReadBackTest::exactly).toList());
  }

  @Test
  void idsOfObjects() {
    var ids = new TreeSet<String>();
    IntStream.range(0, VALUES).forEach(_ -> ids.add(generator.nextId()));

    ids.forEach(id -> run(id, box -> box.cell.set(box.self.id())));
    cluster.crashOwner();

    ids.forEach(id -> run(id, box -> assertThat(box.cell.get()).contains(id)));
    var listed = new ArrayList<String>();
    for (String query = ""; query != null; ) {
      Page page = cluster.get("/boxes" + query).as(Page.class);
      listed.addAll(page.ids);
      query = page.next == null ? null : "?after=" + page.next;
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void viewsAndChangesOfFeeds() {
    Everything first = generator.next(Everything.class);
    run(box -> box.shown.set(first));
    Watcher watcher = cluster.watch("/boxes/box/watch");
    assertThat(watcher.next()).isEqualTo(exactly(first));

    for (int i = 0; i < VALUES; i++) {
      Everything value = generator.next(Everything.class);
      run(box -> {
        box.shown.set(value);
        box.feed.publish(value);
      });
      if (i == VALUES / 2) {
        cluster.crashOwner();
      }
      while (!watcher.next().equals(exactly(value))) {
        assertThat(i)
            .as("only a watcher that connects again may see a view twice")
            .isGreaterThanOrEqualTo(VALUES / 2);
      }
    }
  }

  private void define(Definition app) {
    app.destination(Destination.at("echo", URI.create("http://echo")));
    app.type("box", Box::new)
        .post(
            "/boxes/{id}",
            (box, _) -> {
              script.accept(box);
              return Reply.noContent();
            })
        .watch("/boxes/{id}/watch", Shown.FEED)
        .list("/boxes");
  }

  private void run(Consumer<Box> turn) {
    run("box", turn);
  }

  private void run(String id, Consumer<Box> turn) {
    script = turn;
    assertThat(cluster.post("/boxes/" + id, "").status()).isEqualTo(204);
  }

  private void note(String place, Object value) {
    given(place).add(exactly(value));
  }

  private List<String> given(String place) {
    return given.computeIfAbsent(place, _ -> new ArrayList<>());
  }

  private static int compareKeys(Object one, Object other) {
    return one instanceof String text
        ? Arrays.compare(text.codePoints().toArray(), ((String) other).codePoints().toArray())
        : Long.compare(((Number) one).longValue(), ((Number) other).longValue());
  }

  /** Returns ASCII text that is equal for two values only if they are the same in every part. */
  private static String exactly(Object value) {
    return switch (value) {
      case null -> "null";
      case String text -> Arrays.toString(text.chars().toArray());
      case Optional<?> optional -> "Optional" + exactly(optional.stream().toList());
      case List<?> list -> list.stream().map(ReadBackTest::exactly).toList().toString();
      case Map<?, ?> map ->
          exactly(List.copyOf(map.keySet())) + "=" + exactly(List.copyOf(map.values()));
      case Record record ->
          exactly(
              Stream.of(record.getClass().getRecordComponents())
                  .map(component -> valueOf(component, record))
                  .toList());
      case Object array when array.getClass().isArray() ->
          exactly(
              IntStream.range(0, Array.getLength(array))
                  .mapToObj(i -> Array.get(array, i))
                  .toList());
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  private static Object valueOf(RecordComponent component, Record record) {
    try {
      return component.getAccessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }

  @SuppressWarnings("unchecked")
  private static Class<Object> untyped(Class<?> type) {
    return (Class<Object>) type;
  }

  private final class Box {
    final Context self;
    final Cell<Object> cell;
    final OrderedMap<Object, Object> map;
    final Timers timers;
    final Sender<Object> notes;
    final Sender<Object> echoes;
    final Calls<Object> calls;
    final Cell<Everything> shown;
    final Publisher<Everything> feed;

    Box(Context self) {
      this.self = self;
      var message = new Message<>("box", "note", type);
      var question = new Question<>("box", "echo", type, type);
      cell = self.cell("cell", type);
      map = self.map("map", keyType, type);
      timers = self.timers("timers", name -> note("timer", name));
      notes = self.sender(message);
      self.on(message, value -> note("message", value));
      self.on(question, value -> value);
      echoes =
          self.asker(
              "echoed",
              question,
              (asked, answer) -> {
                note("question", asked);
                note("answer", answer);
              });
      calls = self.calls("call", "echo", type, Long.class, (sent, _) -> note("call", sent));
      shown = self.cell("shown", Everything.class);
      feed = self.publisher(Shown.FEED, shown::get);
    }
  }

  /** A relay's copy, which tells its watchers exactly what it was last given. */
  private static final class Shown implements Feed.Copy<Everything> {
    static final Feed<Everything, Everything> FEED =
        Feed.binary("feed", Everything.class, Everything.class, Shown::new);

    private Everything latest;

    Shown(Everything view) {
      latest = view;
    }

    @Override
    public void apply(Everything change) {
      latest = change;
    }

    @Override
    public byte[] encodeWhole(long version) {
      return exactly(latest).getBytes(US_ASCII);
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<Everything> changes) {
      return encodeWhole(version);
    }
  }
}
