package dev.holdfast.chat;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;

/** Chat rooms, each of which is an object. */
public final class Chat implements Application {
  @Override
  public void define(Definition app) {
    app.type("room", Room::new)
        .list("/rooms")
        .post("/rooms/{room}/lines", Room.Saying.class, Room::say)
        .get("/rooms/{room}/lines", Room::history)
        .watch("/rooms/{room}/watch", Room.FEED)
        .socket("/rooms/{room}/live", Room::enter)
        .delete("/rooms/{room}", Room::close);
  }
}
