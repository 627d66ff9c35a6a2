package dev.holdfast.simulator;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;

/** An object that sends its guests as much as they ask for, in turns that write or do not. */
final class Hall {
  private final Context self;
  private final Counter came;
  private final Counter left;
  private final Counter posts;
  private final Sockets guests;

  private Hall(Context self) {
    this.self = self;
    came = self.counter("came");
    left = self.counter("left");
    posts = self.counter("posts");
    guests = self.sockets("guests", this::heard, _ -> left.next());
  }

  static void define(Definition app) {
    app.type("hall", Hall::new)
        .socket("/halls/{id}/live", (hall, _) -> hall.join())
        .get("/halls/{id}", (hall, _) -> hall.visits());
  }

  private Socket join() {
    came.next();
    return guests.accept();
  }

  private Reply visits() {
    return Reply.text("text/plain", came.get() + " came, " + left.get() + " left");
  }

  private void heard(Socket guest, SocketMessage message) {
    String[] words = message.text().split(" ", -1);
    switch (words[0]) {
      case "fetch" -> {
        for (int i = 0; i < Integer.parseInt(words[1]); i++) {
          guests.send(guest, padded(Integer.toString(i), words[2]));
        }
      }
      case "show" -> guests.sendToAll(padded(words[1], words[2]));
      case "post" -> {
        posts.next();
        guests.sendToAll(padded(words[1], words[2]));
      }
      case "finish" -> {
        guests.sendToAll("over");
        guests.close(guest, 4000, "You have won.");
        self.delete();
      }
      default -> throw new IllegalArgumentException(words[0]);
    }
  }

  private static String padded(String text, String spaces) {
    return text + " ".repeat(Integer.parseInt(spaces));
  }
}
