package dev.holdfast.runtime.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.Question;
import dev.holdfast.api.Retired;
import dev.holdfast.api.StoredAs;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.rig.Rig;
import java.net.URI;
import java.time.ZonedDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class SchemaHistoryTest {
  private record First(String order, long cents) {}

  private record Grown(long fee, long cents, String order) {}

  @Retired("cents")
  private record Shrunk(String order) {}

  private record Renamed(String order, long amount) {}

  private record DeclaredRenamed(String order, @StoredAs("cents") long amount) {}

  @Retired("cents")
  private record Replaced(String order, long amount) {}

  private record Retyped(String order, double cents) {}

  private sealed interface Shape permits Circle {}

  private record Circle() implements Shape {}

  /** Each way in which a class can outlive its jar. */
  private static final List<BiConsumer<Context, Class<?>>> USES =
      List.of(
          (self, type) -> self.cell("it", type),
          (self, type) -> self.map("it", Long.class, type),
          (self, type) -> self.calls("it", "service", type, String.class, (_, _) -> {}),
          (self, type) -> self.calls("it", "service", String.class, type, (_, _) -> {}),
          (self, type) -> self.on(new Message<>("shop", "it", type), _ -> {}),
          (self, type) -> self.on(new Question<>("shop", "it", type, Long.class), _ -> 0L),
          (self, type) -> self.on(new Question<>("shop", "it", Long.class, type), _ -> null),
          (self, type) -> self.asker("it", new Question<>("a", "b", type, type), (_, _) -> {}),
          (self, type) ->
              self.publisher(Feed.json("it", type, type, (v, _) -> v), Optional::empty));

  private SchemaHistory history = SchemaHistory.EMPTY;

  @Test
  void oneRuleCoversEveryUseOfARecord() {
    for (BiConsumer<Context, Class<?>> use : USES) {
      for (Class<?> safe :
          List.of(Grown.class, Shrunk.class, DeclaredRenamed.class, Replaced.class)) {
        history = SchemaHistory.EMPTY;
        start(shop(self -> use.accept(self, First.class)));
        start(shop(self -> use.accept(self, safe)));
      }
      history = SchemaHistory.EMPTY;
      start(shop(self -> use.accept(self, First.class)));

      assertRefused(
          shop(self -> use.accept(self, Renamed.class)),
          "shop/it",
          "has lost [cents] and gained [amount]");
      assertRefused(
          shop(self -> use.accept(self, Retyped.class)),
          "shop/it",
          ".cents is stored as long, and cannot be read as double");
    }
  }

  @Test
  void aRenameInTwoStepsIsStillCaught() {
    start(shop(self -> self.cell("it", First.class)));
    start(shop(self -> self.cell("it", Shrunk.class)));

    assertRefused(shop(self -> self.cell("it", Renamed.class)), "has lost [cents]");
  }

  @Test
  void aMapKeepsItsTypeOfKey() {
    start(shop(self -> self.map("it", Integer.class, Long.class)));

    assertRefused(
        shop(self -> self.map("it", String.class, Long.class)),
        "In the map shop/it, key is stored as Integer");
  }

  @Test
  void stateMayGoButMayNotSeemToBeRenamed() {
    start(shop(self -> self.counter("balance")));
    start(shop(_ -> {}));

    assertRefused(
        shop(self -> self.counter("cents")),
        "lost the cell shop/balance and gained the cell shop/cents");
    assertRefused(
        shop(self -> self.map("balance", Long.class, Long.class)), "gained the map shop/balance");
    start(shop(self -> self.counter("cents"), "shop/balance"));
  }

  @Test
  void aCellIsNotRenamedToANameThatAnEarlierJarGaveUp() {
    start(shop(self -> self.counter("price")));
    start(shop(self -> self.counter("newPrice"), "shop/price"));
    Consumer<Context> renamedBack =
        self -> {
          self.counter("price");
          self.timers("more", _ -> {});
        };

    assertRefused(shop(renamedBack), "lost the cell shop/newPrice");
    start(shop(renamedBack, "shop/newPrice"));
  }

  @Test
  void norToOneThatARollbackGaveUp() {
    Application old = shop(self -> self.counter("amount"));
    start(old);
    start(shop(SchemaHistoryTest::amountAndCents));
    start(old);

    Consumer<Context> moved = self -> self.counter("cents");
    assertRefused(shop(moved), "lost the cell shop/amount");
    start(shop(moved, "shop/amount"));
  }

  @Test
  void aCellMayMoveInThreeStepsThoughNodesRestartOnTheLatestJar() {
    List<Application> steps =
        List.of(
            shop(self -> self.counter("amount")),
            shop(SchemaHistoryTest::amountAndCents),
            moving("shop/amount", "shop/cents", self -> self.counter("cents")));

    for (Application step : steps) {
      start(step);
      start(step);
    }
    steps.reversed().forEach(this::start);
    steps.forEach(this::start);
  }

  @Test
  void theLastJarOfAMoveMustSayWhereTheCellWentAndSoMustEachLaterOne() {
    Consumer<Context> last = self -> self.counter("cents");
    start(shop(SchemaHistoryTest::amountAndCents));

    assertRefused(shop(last), "app.retired(\"shop/amount\")", "app.moved(\"shop/amount\"");
    assertRefused(moving("shop/amount", "shop/cnets", last), "lost the cell shop/amount");
    start(moving("shop/amount", "shop/cents", last));
    assertRefused(shop(last), "lost the cell shop/amount");
  }

  @Test
  void aMoveThatMakesNoSenseIsRefused() {
    Consumer<Context> both = SchemaHistoryTest::amountAndCents;

    assertRefused(moving("shop/amount", "shop/cents", both), "still declares the cell shop/amount");
    assertRefused(moving("amount", "cents", both), "type/name");
    assertRefused(moving("shop/amount", "till/cents", both), "of the same type");
    assertRefused(moving("shop/amount", "shop/amount", both), "another name");
  }

  @Test
  void aRollbackHoldsUpNoJarThatKeepsEveryCell() {
    Application old = shop(self -> self.counter("amount"));
    start(old);
    start(shop(SchemaHistoryTest::amountAndCents));
    start(old);

    start(
        shop(self -> {
          amountAndCents(self);
          self.counter("more");
        }));
  }

  @Test
  void theHistoryKeepsOnlyTheLatestVersionOfADeclaration() {
    start(shop(self -> self.cell("it", Replaced.class)));
    int alone = history.encode().length;
    history = SchemaHistory.EMPTY;
    start(shop(self -> self.cell("it", First.class)));
    SchemaHistory oldCopy = history;
    start(shop(self -> self.cell("it", Shrunk.class)));
    start(shop(self -> self.cell("it", Replaced.class)));
    start(shop(self -> self.cell("it", First.class)));
    history = oldCopy.merge(history).merge(oldCopy);

    int fingerprintBytes = 25;
    assertThat(history.encode()).hasSize(alone + 2 * fingerprintBytes);
    assertRefused(shop(self -> self.cell("it", Grown.class)), "an earlier jar has retired");
    assertRefused(shop(self -> self.cell("it", Renamed.class)), "has lost [cents]");
  }

  @Test
  void whatMayHaveWorkUnderWayMayGoOnlyIfItIsRetired() {
    List<Consumer<Context>> handlers =
        List.of(
            self -> self.timers("it", _ -> {}),
            self -> self.calls("it", "service", Long.class, Long.class, (_, _) -> {}),
            self -> self.on(new Message<>("shop", "it", Long.class), _ -> {}),
            self -> self.on(new Question<>("shop", "it", Long.class, Long.class), q -> q),
            self ->
                self.asker("it", new Question<>("a", "b", Long.class, Long.class), (_, _) -> {}));
    for (Consumer<Context> handler : handlers) {
      history = SchemaHistory.EMPTY;
      start(shop(handler));

      assertRefused(shop(_ -> {}), "It has lost the", "app.retired(\"shop/it\")");
      start(shop(_ -> {}, "shop/it"));
    }
    assertRefused(_ -> {}, "lost the type shop", "lost the destination service");
    start(app -> app.retired("shop", "service"));
  }

  @Test
  void aChangingRouteKeepsItsTypeEvenIfItIsRetired() {
    start(routes("a /pay/{id}"));

    assertRefused(routes("b /pay/{other}"), "POST /pay/{} of the type a", "Use a new path");
    start(routes());
    assertRefused(routes("b /pay/{id}"), "POST /pay/{} of the type a");
    assertRefused(retiring("a/POST /pay/{}", routes("b /pay/{id}")), "POST /pay/{} of the type a");
  }

  @Test
  void anotherRouteMayNotTakeAChangeToAnotherObject() {
    start(routes("a /x/{id}/{verb}", "b /x/{id}/pay", "a /{id}/y/z/{n}"));

    start(routes("a /x/{id}/{verb}", "b /x/{id}/pay", "a /x/{id}/more", "c /new/{id}"));
    assertRefused(routes("a /x/{id}/{verb}"), "POST /x/{}/pay of the type b");
    assertRefused(routes("b /x/{id}/hold"), "POST /x/{}/{} of the type a");
    assertRefused(routes("a /w/y/z/{id}"), "POST /{}/y/z/{} of the type a");
  }

  @Test
  void allJarsThatAreAdmittedTakeARequestToTheSameType() {
    var random = new Random(1);
    List<String> paths =
        List.of("/x/{id}/{p}/{q}", "/x/{id}/m/{q}", "/x/{id}/{p}/m", "/x/{id}/m/m");
    for (int family = 0; family < 300; family++) {
      history = SchemaHistory.EMPTY;
      var typesByRequest = new HashMap<String, String>();
      for (int jars = 0; jars < 8; jars++) {
        var types = new TreeMap<String, String>();
        for (int routes = 0; routes < 2; routes++) {
          types.put(paths.get(random.nextInt(paths.size())), random.nextBoolean() ? "a" : "b");
        }
        Application jar =
            routes(
                types.keySet().stream().map(it -> types.get(it) + " " + it).toArray(String[]::new));
        try {
          start(retiring("a/POST /x/{}/m/m", jar));
        } catch (IllegalArgumentException refused) {
          continue;
        }
        for (String request : List.of("/x/1/m/m", "/x/1/m/n", "/x/1/n/m", "/x/1/n/n")) {
          // A literal segment sorts before a parameter, and wins.
          types.keySet().stream()
              .filter(path -> request.matches(path.replaceAll("\\{\\w+}", "[^/]+")))
              .findFirst()
              .map(types::get)
              .ifPresent(type ->
                  assertThat(typesByRequest.computeIfAbsent(request, _ -> type)).isEqualTo(type));
        }
      }
    }
  }

  @Test
  void aReadMayMove() {
    for (String type : List.of("a", "b")) {
      start(app -> {
        app.retired("a");
        app.type(type, self -> self).get("/x/{id}", (_, _) -> null);
      });
    }
  }

  @Test
  void aJarThatHasRunMayAlwaysRunAgain() {
    Application old = shop(self -> self.counter("count"));
    start(old);
    start(
        shop(self -> {
          self.counter("count");
          self.timers("new", _ -> {});
        }));

    start(old);
  }

  @Test
  void copiesMergeIntoAHistoryThatRefusesWhatEitherWould() {
    start(shop(self -> self.cell("it", First.class)));
    history = SchemaHistory.EMPTY.merge(history).merge(history);

    assertRefused(shop(self -> self.cell("it", Retyped.class)), "cents");
    assertThat(history.merge(history).encode()).isEqualTo(history.encode());
  }

  @Test
  void aTypeThatCannotBeStoredIsRefusedAtStart() {
    assertRefused(shop(self -> self.cell("it", Shape.class)), "shop/it", "Shape cannot be stored");
    assertRefused(
        shop(self -> self.calls("it", "service", Object.class, Long.class, (_, _) -> {})),
        "Object cannot be stored");
    assertRefused(
        shop(self -> self.calls("it", "service", ZonedDateTime.class, Long.class, (_, _) -> {})),
        "ZonedDateTime cannot be stored");
  }

  @Test
  void aMapWithATypeOfKeyThatNoMapCanHaveIsRefusedAtStart() {
    assertRefused(shop(self -> self.map("it", First.class, Long.class)), "shop/it", "keys are");
  }

  @Test
  void aConstructorThatThrowsIsCheckedAsFarAsItGot() {
    start(
        shop(self -> {
          self.cell("it", First.class);
          self.timers("t", _ -> {});
        }));

    start(
        shop(self -> {
          var _ = self.cell("it", Grown.class).get().orElseThrow();
        }));
    assertRefused(
        shop(self -> {
          var _ = self.cell("it", Retyped.class).get().orElseThrow();
        }),
        "cents");
  }

  private static void amountAndCents(Context self) {
    self.counter("amount");
    self.counter("cents");
  }

  private static Application shop(Consumer<Context> constructor, String... retired) {
    return app -> {
      app.destination(Rig.SERVICE);
      app.retired(retired);
      app.type(
          "shop",
          self -> {
            constructor.accept(self);
            return self;
          });
    };
  }

  /** Declares the types a, b and c, and a POST for each type and path, as in "a /pay/{id}". */
  private static Application routes(String... routes) {
    return app -> {
      for (String name : List.of("a", "b", "c")) {
        var type = app.type(name, self -> self);
        Stream.of(routes)
            .filter(route -> route.startsWith(name))
            .forEach(route -> type.post(route.substring(2), (_, _) -> null));
      }
    };
  }

  private static Application moving(String from, String to, Consumer<Context> constructor) {
    return app -> {
      app.moved(from, to);
      shop(constructor).define(app);
    };
  }

  @Test
  void timersMayNotBecomeSockets() {
    start(app -> app.type("shop", self -> self.timers("it", _ -> {})));

    assertRefused(
        app -> app.type("shop", self -> self.sockets("it", (_, _) -> {}, _ -> {})),
        "It declares shop/it with sockets, where an earlier jar had timers.");
  }

  @Test
  void aJarThatRanBeforeUsesWereNotedCanBeRolledBackTo() {
    Application plain =
        calling(self -> self.calls("it", "mail", String.class, Void.class, (_, _) -> {}));
    JarSchema old = ranBeforeUsesWereNoted(plain);
    start(calling(self -> self.httpCaller("it", "mail", String.class, (_, _) -> {})));

    start(plain);

    assertThat(history.jars()).containsExactly(old.fingerprint());
  }

  /** Expected to fail: it is skipped while the bug is there, and fails the build once it is not. */
  @Test
  void butOneThatOnlySharesItsFingerprintIsRefused() {
    Application plain =
        calling(self -> self.calls("it", "mail", String.class, Void.class, (_, _) -> {}));
    Application http = calling(self -> self.httpCaller("it", "mail", String.class, (_, _) -> {}));
    ranBeforeUsesWereNoted(plain);
    byte[] ofTheRollback = history.encode();
    ranBeforeUsesWereNoted(http);
    assertThat(history.encode()).isEqualTo(ofTheRollback);
    start(http);

    assertThatCode(() -> start(plain)).as("the known bug is gone").doesNotThrowAnyException();

    Assumptions.abort("known bug: journal/bugs/an-upgraded-cluster-admits-another-use.md");
  }

  @Test
  void aDeployBringsNoUseThatOnlyItsFingerprintExcuses() {
    Application plain =
        calling(self -> self.calls("it", "mail", String.class, Void.class, (_, _) -> {}));
    Application http = calling(self -> self.httpCaller("it", "mail", String.class, (_, _) -> {}));
    JarSchema plainJar = ranBeforeUsesWereNoted(plain);
    JarSchema httpJar = ranBeforeUsesWereNoted(http);
    start(http);

    assertThat(history.whyRestartsFor(httpJar)).isEmpty();
    assertThat(history.whyRestartsFor(plainJar).orElseThrow())
        .contains("with calls, where an earlier jar had httpCaller");

    ranBeforeUsesWereNoted(plain);
    start(plain);
    assertThat(history.whyRestartsFor(httpJar)).as("an allowed change").isEmpty();
    start(http);
    assertThat(history.whyRestartsFor(plainJar)).as("a rollback").isEmpty();
  }

  @Test
  void anHttpCallerBecomesCallsOnlyByARollback() {
    Application plain =
        calling(self -> self.calls("it", "mail", String.class, Void.class, (_, _) -> {}));
    start(plain);
    start(calling(self -> self.httpCaller("it", "mail", String.class, (_, _) -> {})));

    start(plain);

    assertRefused(
        app -> {
          plain.define(app);
          app.type("other", self -> self.counter("count"));
        },
        "It declares shop/it with calls, where an earlier jar had httpCaller.");
  }

  private JarSchema ranBeforeUsesWereNoted(Application application) {
    JarSchema old = JarSchema.of(AppDefinition.of(application, Map.of()));
    history =
        SchemaHistory.decode(
            new Encoder()
                .list(List.of(old.fingerprint()), (jar, out) -> out.text(jar))
                .list(old.declarations(), Declaration::write)
                .toBytes());
    return old;
  }

  private static Application calling(Function<Context, Object> shop) {
    return app -> {
      app.destination(Destination.at("mail", URI.create("https://mail.example")));
      app.type("shop", shop);
    };
  }

  private static Application retiring(String name, Application jar) {
    return app -> {
      app.retired(name);
      jar.define(app);
    };
  }

  private void start(Application jar) {
    history =
        SchemaHistory.decode(history.admit(JarSchema.of(AppDefinition.of(jar, Map.of()))).encode());
  }

  private void assertRefused(Application jar, String... reasons) {
    assertThatThrownBy(() -> start(jar))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(reasons);
  }
}
