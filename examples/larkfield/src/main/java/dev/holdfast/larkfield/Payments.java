package dev.holdfast.larkfield;

import dev.holdfast.api.Call;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * A show's line to the payment provider. Holdfast sends each call once its turn is saved, and again
 * under the same idempotency key until it is answered, whoever owns the show by then.
 */
sealed interface Payments {
  /** The name of both the setting and the destination. */
  String NAME = "payments";

  /** The setting for how many calls a shard may have unanswered before new holds get 429. */
  String BACKLOG = "payments.backlog";

  /** The setting for how long the provider has to answer one attempt at a call. */
  String TIMEOUT = "payments.timeoutMillis";

  /** Returns the calls that it has started, for the hold's expiry to guard. */
  List<Call> charge(String holdId, Hold hold);

  /** Cancels an ended hold's charge, whichever of the two reaches the provider first. */
  void refund(Hold hold);

  /** Gives each show its line. */
  interface Provider {
    Payments connect(Context show, BiConsumer<Charge, Verdict> charged);
  }

  /** Declares the provider that the operator named: a base URL, or {@code off}. */
  static Provider provider(Definition app) {
    String setting =
        app.setting(NAME)
            .orElseThrow(
                () -> new IllegalArgumentException("Set payments to the provider's URL, or off."));
    if (setting.equals("off")) {
      // The calls are not retired, so Holdfast refuses this on a cluster that has had payments.
      return (show, _) -> new Off(hasCharged(show));
    }
    URI url = URI.create(setting);
    // 20,000 charges a second that take 200 ms each are 4,000 at once. Over HTTP/1.1, each of
    // those is a connection, and the node needs most of its file descriptors for watchers.
    int concurrency = "h2c".equals(url.getScheme()) ? 32_768 : 8_192;
    var provider =
        Destination.at(NAME, url).withConcurrency(concurrency).withAnswers(code -> code == 200);
    // In an outage each hold leaves a charge and a refund, so this lasts such a sale two minutes.
    int backlog = number(app, BACKLOG, "calls").orElse(5_000_000);
    Duration timeout =
        number(app, TIMEOUT, "milliseconds").map(Duration::ofMillis).orElse(provider.timeout());
    app.destination(provider.withBacklog(backlog).withTimeout(timeout));
    return (show, charged) ->
        new On(
            show.id(),
            hasCharged(show),
            show.calls("charges", NAME, Charge.class, Verdict.class, charged),
            show.calls("refunds", NAME, Refund.class, Refunded.class, (_, _) -> {}));
  }

  private static Cell<Boolean> hasCharged(Context show) {
    return show.cell("hasCharged", Boolean.class);
  }

  private static Optional<Integer> number(Definition app, String setting, String unit) {
    Optional<String> text = app.setting(setting);
    if (text.isPresent() && !text.get().matches("[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException(
          "Set %s to a number of %s, not %s".formatted(setting, unit, text.get()));
    }
    return text.map(Integer::valueOf);
  }

  record On(String show, Cell<Boolean> hasCharged, Calls<Charge> charges, Calls<Refund> refunds)
      implements Payments {
    @Override
    public List<Call> charge(String holdId, Hold hold) {
      if (hasCharged.get().isEmpty()) {
        hasCharged.set(true);
      }
      var charge = new Charge(show, holdId, hold.buyer(), hold.seats(), hold.heldAt());
      return List.of(charges.start("/charges", charge));
    }

    @Override
    public void refund(Hold hold) {
      refunds.post("/refunds", new Refund(show, hold.id(), Objects.requireNonNull(hold.endedAt())));
    }
  }

  /**
   * Nobody is charged, so a hold lasts until it expires or is released.
   *
   * <p>While nodes restart in turn to switch payments on, one that still has them off can take over
   * a show that has charged. That show refuses to make or end holds there, for want of refunds.
   */
  record Off(Cell<Boolean> hasCharged) implements Payments {
    @Override
    public List<Call> charge(String holdId, Hold hold) {
      requireNobodyCharged();
      return List.of();
    }

    @Override
    public void refund(Hold hold) {
      requireNobodyCharged();
    }

    private void requireNobodyCharged() {
      if (hasCharged.get().isPresent()) {
        throw new IllegalStateException(
            "This show has charged buyers, so payments cannot be off. Set it to the provider's"
                + " URL.");
      }
    }
  }

  record Charge(String show, String hold, String buyer, int[] seats, long version) {}

  /** Any other status cannot be read, so the charge is sent again. */
  record Verdict(String status) {
    public Verdict {
      if (!"approved".equals(status) && !"declined".equals(status)) {
        throw new IllegalArgumentException("A charge is approved or declined, not " + status);
      }
    }

    boolean isApproved() {
      return status.equals("approved");
    }
  }

  record Refund(String show, String hold, long version) {}

  record Refunded(String status) {}
}
