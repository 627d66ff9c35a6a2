package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.Optional;

/**
 * An application whose view begins with a heading, which is a setting. With an empty heading, its
 * objects have no feed.
 */
public final class Signs implements Application {
  private static final Feed<String, String> FEED =
      Feed.json("feed", String.class, String.class, String::concat);

  @Override
  public void define(Definition app) {
    String heading = app.setting("heading").orElseThrow();
    app.type("sign", self -> new Sign(self, heading))
        .post("/signs/{id}/add/{word}", (sign, request) -> sign.add(request.path("word")))
        .post("/signs/{id}/set/{word}", (sign, request) -> sign.set(request.path("word")))
        .post("/signs/{id}/delete", (sign, _) -> sign.delete())
        .get("/signs/{id}", (sign, _) -> Reply.ok("by a turn " + sign.text.get().orElse("")))
        .fromView(FEED, Signs::read)
        .watch("/signs/{id}/watch", FEED);
  }

  private static Optional<Reply> read(String view, long version, Request request) {
    long endNanos = System.nanoTime() + request.query("spin", 0, 0, 60) * 1_000_000_000;
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
    return Optional.of(Reply.ok("by a view " + view));
  }

  private static final class Sign {
    private final Context self;
    private final Cell<String> text;
    private final Optional<Publisher<String>> watchers;

    Sign(Context self, String heading) {
      this.self = self;
      text = self.cell("text", String.class);
      watchers =
          heading.isEmpty()
              ? Optional.empty()
              : Optional.of(self.publisher(FEED, () -> shown().map(heading::concat)));
    }

    Reply add(String word) {
      watchers.orElseThrow().publish(word);
      return set(text.get().orElse("") + word);
    }

    /** Publishes nothing. */
    Reply set(String word) {
      text.set(word);
      return Reply.noContent();
    }

    Reply delete() {
      self.delete();
      return Reply.noContent();
    }

    private Optional<String> shown() {
      return text.get().filter(words -> !words.endsWith("closed"));
    }
  }
}
