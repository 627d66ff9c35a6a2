package dev.holdfast.runtime.serving.listing;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.app.PageQuery;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fills one page for a client, by asking one shard after another. For the loop only. */
public final class Lister {
  /** Keeps a page quick where objects are few and shards are many. */
  private static final int SHARDS_PER_PAGE_MAX = 64;

  private final Clerks clerks;
  private final BiConsumer<ObjectRequest, Consumer<Response>> ingress;
  private final Consumer<Response> done;
  private final List<String> ids = new ArrayList<>();
  private int shardsAsked;

  private record Page(List<String> ids, @Nullable String next) {}

  /** Makes a lister that sends its questions to {@code ingress}, and the page to {@code done}. */
  public Lister(
      Clerks clerks,
      BiConsumer<ObjectRequest, Consumer<Response>> ingress,
      Consumer<Response> done) {
    this.clerks = clerks;
    this.ingress = ingress;
    this.done = done;
  }

  /** Goes on from where {@code query} says, until the page is full or there are no more. */
  public void fill(PageQuery query) {
    boolean more = query.shard() < clerks.shardCount();
    boolean isSpent = shardsAsked++ == SHARDS_PER_PAGE_MAX;
    if (!more || query.limit() == 0 || isSpent) {
      done.accept(new Response(200, Json.write(new Page(ids, more ? query.cursor() : null))));
    } else {
      ingress.accept(query.toRequest(clerks.of(query.shard())), answer -> onAnswer(query, answer));
    }
  }

  private void onAnswer(PageQuery query, Response answer) {
    if (answer.status() != 200) {
      done.accept(answer.retryable() ? answer : Problems.HANDLER_FAILED);
      return;
    }
    var found = Json.read(answer.body(), ShardPage.class);
    ids.addAll(found.ids());
    int left = query.limit() - found.ids().size();
    fill(
        left == 0
            ? new PageQuery(query.type(), query.shard(), ids.getLast(), left)
            : new PageQuery(query.type(), query.shard() + 1, "", left));
  }
}
