package dev.holdfast.faults.bulky;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Feed;
import dev.holdfast.api.Reply;
import java.util.Optional;

/** An application in which every object has a large view, and answers at any length. */
public final class Bulky implements Application {
  private static final int VIEW_BYTES = 1_000_000;
  private static final Feed<String, String> TEXT =
      Feed.json("text", String.class, String.class, (_, text) -> text);

  @Override
  public void define(Definition app) {
    app.type("book", Book::new)
        .get("/books/{id}/{bytes}", (book, request) -> book.read(request.path("bytes")))
        .watch("/books/{id}", TEXT);
  }

  private static final class Book {
    Book(Context self) {
      self.publisher(TEXT, () -> Optional.of("x".repeat(VIEW_BYTES)));
    }

    Reply read(String bytes) {
      return Reply.ok("x".repeat(Integer.parseInt(bytes)));
    }
  }
}
