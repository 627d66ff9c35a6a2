package dev.holdfast.server.node;

import dev.holdfast.api.Application;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** Objects that fill, empty and delete themselves at random, and use their schemas in any order. */
public final class Pantry implements Application {
  private static final Feed<Jar, Jar> NEWS =
      Feed.json("news", Jar.class, Jar.class, (_, jar) -> jar);
  private static final List<String> WORDS = List.of("plum", "", "a\"b\\u0000", "é\n");

  record Jar(String label, long grams) {}

  record Tin(boolean isOpen, List<Integer> dents) {}

  @Override
  public void define(Definition app) {
    app.type("shelf", Shelf::new)
        .post(
            "/shelves/{id}/{seed}",
            (shelf, request) -> shelf.stir(new Random(Long.parseLong(request.path("seed")))))
        .post("/shelves/{id}", (shelf, _) -> shelf.putOddText())
        .delete("/shelves/{id}", (shelf, _) -> shelf.delete());
  }

  private static final class Shelf {
    private final Context self;
    private final Cell<Jar> front;
    private final OrderedMap<String, Jar> jars;
    private final OrderedMap<Long, Tin> tins;
    private final Publisher<Jar> news;

    Shelf(Context self) {
      this.self = self;
      front = self.cell("front", Jar.class);
      jars = self.map("jars", String.class, Jar.class);
      tins = self.map("tins", Long.class, Tin.class);
      news = self.publisher(NEWS, front::get);
    }

    Reply stir(Random dice) {
      for (int left = dice.nextInt(1, 4); left > 0; left--) {
        var jar = new Jar(WORDS.get(dice.nextInt(WORDS.size())), dice.nextLong());
        switch (dice.nextInt(9)) {
          case 0 -> front.set(jar);
          case 1 -> front.clear();
          case 2 -> jars.put(jar.label(), jar);
          case 3 -> jars.remove(jar.label());
          case 4 -> tins.put(dice.nextLong(-3, 3), new Tin(true, List.of(left)));
          case 5 -> tins.remove(dice.nextLong(-3, 3));
          case 6 -> news.publish(jar);
          case 7 -> LongStream.range(0, 300).forEach(it -> tins.put(it, new Tin(false, List.of())));
          default -> {
            return delete();
          }
        }
      }
      return Reply.noContent();
    }

    Reply putOddText() {
      jars.put("a\0b", new Jar("c\0d", 1));
      return Reply.noContent();
    }

    Reply delete() {
      self.delete();
      return Reply.noContent();
    }
  }
}
