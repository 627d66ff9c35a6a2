import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Definition;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import java.util.Base64;
import java.util.SplittableRandom;

/** For untuned.py: objects with large values, and with far more entries than memory holds. */
public final class Shelves implements Application {
  record Text(String text) {}

  record Stock(int entries, int bytes) {}

  @Override
  public void define(Definition app) {
    app.type("shelf", Shelf::new)
        .put("/shelves/{id}/texts/{name}", Text.class, Shelf::putText)
        .get("/shelves/{id}/texts/{name}", Shelf::text)
        .post("/shelves/{id}/entries", Stock.class, Shelf::stock)
        .get("/shelves/{id}/entries", Shelf::sample);
  }

  static final class Shelf {
    private final OrderedMap<String, Text> texts;
    private final OrderedMap<Long, String> entries;
    private final Counter count;

    Shelf(Context self) {
      texts = self.map("texts", String.class, Text.class);
      entries = self.map("entries", Long.class, String.class);
      count = self.counter("count");
    }

    /** A text's name is its first word. */
    Reply putText(Text text) {
      texts.put(text.text().substring(0, text.text().indexOf(' ')), text);
      return Reply.ok(text.text().length());
    }

    Reply text(Request request) {
      return Reply.ok(texts.get(request.path("name")).orElseThrow());
    }

    Reply stock(Stock stock) {
      var random = new SplittableRandom(count.get());
      var noise = new byte[stock.bytes() * 3 / 4];
      for (int i = 0; i < stock.entries(); i++) {
        long number = count.next();
        random.nextBytes(noise);
        entries.put(number, number + " " + Base64.getEncoder().encodeToString(noise));
      }
      return Reply.ok(count.get());
    }

    /** Reads at a hundred random places, by key or by a scan, and counts the right entries. */
    Reply sample(Request request) {
      var random = new SplittableRandom(request.query("seed", 0, 0, Long.MAX_VALUE));
      int scanned = (int) request.query("scanned", 0, 0, 100);
      int right = 0;
      for (int i = 0; i < 100; i++) {
        long number = random.nextLong(1, count.get());
        String first =
            scanned == 0
                ? entries.get(number).orElseThrow()
                : entries.after(number - 1, scanned).getFirst().getValue();
        right += first.startsWith(number + " ") ? 1 : 0;
      }
      return Reply.ok(right);
    }
  }
}
