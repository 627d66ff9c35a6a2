package dev.holdfast.faults.guestbook;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;

/** Stores whatever text it is sent. */
public final class Guestbook implements Application {
  record Line(int number, String text) {}

  @Override
  public void define(Definition app) {
    app.type("book", self -> self.map("lines", Integer.class, String.class))
        .post(
            "/books/{id}",
            Line.class,
            (lines, line) -> {
              lines.put(line.number(), line.text());
              return Reply.noContent();
            });
  }
}
