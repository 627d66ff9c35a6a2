package dev.holdfast.simulator;

import dev.holdfast.api.Application;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Timers;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Each till has two drawers. A reading says whether a turn made it or a view, and in which jar. */
record Tills(String jar) implements Application {
  /** {@code ballast} only makes it large. */
  @SuppressWarnings("ArrayRecordComponent") // A handler tries to change it.
  record Drawers(long left, long right, byte[] ballast) {}

  record Change(long left, long right) {}

  record Reading(long left, long right, long version, String by, String jar) {}

  private static final Feed<Drawers, Change> FEED =
      Feed.json("drawers", Drawers.class, Change.class, Tills::after);

  private static Drawers after(Drawers view, Change change) {
    if (change.left == 666) {
      throw new IllegalStateException("a change that relays cannot fold");
    }
    return new Drawers(view.left + change.left, view.right + change.right, view.ballast);
  }

  private static final class Till {
    final Context self;
    final Cell<Change> cash;
    final Cell<Integer> ballast;
    final Publisher<Change> feed;
    final Timers interest;

    Till(Context self) {
      this.self = self;
      cash = self.cell("cash", Change.class);
      ballast = self.cell("ballast", Integer.class);
      feed = self.publisher(FEED, () -> cash.get().isPresent(), this::view);
      interest = self.timers("interest", _ -> add(1, 0));
    }

    Drawers view() {
      Change now = cash.get().orElseThrow();
      return new Drawers(now.left, now.right, new byte[ballast.get().orElse(0)]);
    }

    void add(long left, long right) {
      Change now = cash.get().orElseThrow();
      cash.set(new Change(now.left + left, now.right + right));
      feed.publish(new Change(left, right));
    }
  }

  @Override
  public void define(Definition app) {
    var tills = app.type("till", Till::new);
    BiConsumer<String, BiConsumer<Till, Long>> command =
        (name, action) ->
            tills.post(
                "/tills/{id}/" + name,
                (till, request) -> {
                  action.accept(till, request.query("n", 0, 0, Long.MAX_VALUE));
                  return Reply.noContent();
                });
    command.accept("set", (till, n) -> till.cash.set(new Change(n, 0)));
    command.accept("burden", (till, n) -> till.ballast.set(n.intValue()));
    command.accept("add", (till, n) -> till.add(n, 0));
    command.accept("remind", (till, n) -> till.interest.set("once", Duration.ofMillis(n)));
    command.accept("delete", (till, _) -> till.self.delete());
    command.accept(
        "shuffle",
        (till, times) -> {
          for (long i = 0; i < times; i++) {
            till.add(-1, 0);
            till.add(0, 1);
          }
        });
    command.accept(
        "close",
        (till, _) -> {
          till.add(1, 0);
          till.cash.clear();
        });
    command.accept(
        "reopen",
        (till, n) -> {
          till.cash.set(new Change(n, 0));
          till.add(1, 0);
        });
    command.accept(
        "fail",
        (till, _) -> {
          till.add(1_000, 0);
          throw new IllegalStateException("a turn that is undone");
        });
    tills
        .get("/tills/{id}", this::read)
        .fromView(FEED, this::read)
        .watch("/tills/{id}/watch", FEED);
  }

  private Reply read(Till till, Request request) {
    return till.cash
        .get()
        .map(it -> Reply.ok(new Reading(it.left, it.right, till.feed.version(), "turn", jar)))
        .orElseGet(() -> Reply.notFound("No such till."));
  }

  private Optional<Reply> read(Drawers view, long version, Request request) {
    long scribbled = view.ballast.length == 0 ? 0 : view.ballast[0];
    switch (request.query("reader").orElse("")) {
      case "passes" -> {
        return Optional.empty();
      }
      case "throws" -> throw new IllegalStateException("a reader's mistake");
      case "scribbles" -> view.ballast[0]++;
      default -> {}
    }
    return Optional.of(
        Reply.ok(new Reading(view.left + scribbled, view.right, version, "view", jar)));
  }
}
