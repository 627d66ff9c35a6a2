package dev.holdfast.larkfield;

import dev.holdfast.api.Call;
import dev.holdfast.api.Calls;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;
import java.util.List;
import java.util.Objects;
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

  /** Returns the calls that it has started, for the hold's expiry to guard. */
  List<Call> charge(Hold hold);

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
      // Calls from a time when payments were on wait in the store until they are on again.
      app.retired(NAME, "show/charges", "show/refunds");
      return (_, _) -> new Off();
    }
    URI url = URI.create(setting);
    // 20,000 charges a second that take 200 ms each are 4,000 at once. Over HTTP/1.1, each of
    // those is a connection, and the node needs most of its file descriptors for watchers.
    int concurrency = "h2c".equals(url.getScheme()) ? 32_768 : 8_192;
    var provider =
        Destination.at(NAME, url).withConcurrency(concurrency).withAnswers(code -> code == 200);
    app.destination(
        app.setting(BACKLOG).map(calls -> provider.withBacklog(count(calls))).orElse(provider));
    return (show, charged) ->
        new On(
            show.id(),
            show.calls("charges", NAME, Charge.class, Verdict.class, charged),
            show.calls("refunds", NAME, Refund.class, Refunded.class, (_, _) -> {}));
  }

  private static int count(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException("Set " + BACKLOG + " to a number of calls, not " + text);
    }
    return Integer.parseInt(text);
  }

  record On(String show, Calls<Charge> charges, Calls<Refund> refunds) implements Payments {
    @Override
    public List<Call> charge(Hold hold) {
      var charge = new Charge(show, hold.id(), hold.buyer(), hold.seats(), hold.heldAt());
      return List.of(charges.start("/charges", charge));
    }

    @Override
    public void refund(Hold hold) {
      refunds.post("/refunds", new Refund(show, hold.id(), Objects.requireNonNull(hold.endedAt())));
    }
  }

  /** Nobody is charged, so a hold lasts until it expires or is released. */
  record Off() implements Payments {
    @Override
    public List<Call> charge(Hold hold) {
      return List.of();
    }

    @Override
    public void refund(Hold hold) {}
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
