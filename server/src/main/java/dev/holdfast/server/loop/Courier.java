package dev.holdfast.server.loop;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Carries items from one loop to another, in order, with one hand-off for each burst. */
public final class Courier<T> {
  private final Loop to;
  private final Consumer<T> recipient;
  private final boolean direct;
  private List<T> batch = new ArrayList<>();

  /** {@code recipient} runs on the loop {@code to}. */
  public Courier(Loop from, Loop to, Consumer<T> recipient) {
    this.to = to;
    this.recipient = recipient;
    direct = from.equals(to);
    from.afterEachBurst(this::dispatch);
  }

  /** Call it on the sending loop. */
  public void send(T item) {
    if (direct) {
 recipient.accept(item);
} else {
batch.add(item);
}
  }

  private void dispatch() {
    if (!batch.isEmpty()) {
      List<T> leaving = batch;
      batch = new ArrayList<>(leaving.size());
      to.execute(() -> leaving.forEach(recipient));
    }
  }
}
