package dev.holdfast.faults.guarded;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Message;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** An application that knows its callers by {@code Bearer PASSWORD.NAME}. */
public final class Guarded implements Application {
  private static final Feed<Long, Long> FEED =
      Feed.binary("changes", Long.class, Long.class, Echo::new);

  record Count(long count, String caller) {}

  @Override
  public void define(Definition app) {
    String prefix = "Bearer " + app.setting("password").orElseThrow() + ".";
    app.authenticator(knock ->
        knock
            .header("authorization")
            .filter(it -> it.startsWith(prefix))
            .map(it -> it.substring(prefix.length())));
    app.destination(Destination.at("provider", URI.create("http://127.0.0.1:1")));
    app.type("show", Show::new)
        .list("/shows")
        .get("/shows/{id}", Show::read)
        .post("/shows/{id}/add", Show::add)
        .watch("/shows/{id}/watch", FEED);
  }

  /** Each kind of handler adds to one count, which so tells whether any has run. */
  private static final class Show {
    private final Counter count;
    private final Publisher<Long> watchers;

    Show(Context self) {
      count = self.counter("count");
      watchers = self.publisher(FEED, () -> Optional.of(count.get()));
      self.timers("expire", _ -> count.next());
      self.calls("charge", "provider", String.class, String.class, (_, _) -> count.next());
      self.on(new Message<>("show", "note", String.class), _ -> count.next());
    }

    Reply read(Request request) {
      return Reply.ok(new Count(count.get(), request.caller().orElseThrow()));
    }

    Reply add(Request request) {
      watchers.publish(count.next());
      return read(request);
    }
  }

  /** Each message is one byte: the feed's version. */
  private record Echo(long view) implements Feed.Copy<Long> {
    @Override
    public void apply(Long change) {}

    @Override
    public byte[] encodeWhole(long version) {
      return new byte[] {(byte) version};
    }

    @Override
    public byte[] encodeChanges(long from, long version, List<Long> changes) {
      return encodeWhole(version);
    }
  }
}
