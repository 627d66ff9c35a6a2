package dev.holdfast.faults.load;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.load.Load.Target;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;

/**
 * A short sale beside the usual load, on a show of its own. Its holds last so briefly that an
 * outage outlasts them, and all its tickets go to one account.
 */
public final class Rush implements AutoCloseable {
  /** Long enough for an answer to be in good time, which none can be on the brief show. */
  public static final Duration HOLD_TIME = Duration.ofSeconds(3);

  private static final int OPERATIONS_IN_FLIGHT_MAX = 1000;

  private final Show show;
  private final Doors doors;
  private final Buyers buyers;
  private final int rate;
  private Optional<Pacer> pacer = Optional.empty();
  private long ticketsRead;
  private long newestTicket;

  Rush(Show show, Doors doors, Buyers buyers, int rate) {
    this.show = show;
    this.doors = doors;
    this.buyers = buyers;
    this.rate = rate;
  }

  public Target show() {
    return new Target("show", show.name());
  }

  public List<Target> accounts() {
    return show.season().accounts().stream().map(it -> new Target("account", it)).toList();
  }

  /** Sells until it is closed, to buyers who all name this account. */
  public void begin(Target account) {
    pacer = Optional.of(new Pacer(rate, OPERATIONS_IN_FLIGHT_MAX, () -> operate(account.name())));
  }

  /** Returns the show's version, if it answers. */
  public Optional<Long> version() {
    return doors
        .once(show.season(), Call.get(show.path()))
        .map(answer -> Json.number(Json.parse(answer.response()), "version"));
  }

  /** Tickets come in order, so one that was paid after a version stands for all before it. */
  public boolean hasTicketAfter(Target account, long version) {
    // This is not recorded, because the judge takes each reading for an account's whole list.
    Call call = Call.get("/accounts/" + account.name() + "?after=" + ticketsRead);
    Exchange answer = doors.answering().send(call, false).join();
    if (answer.status() == 200) {
      for (JsonNode ticket : Json.parse(answer.response()).required("tickets")) {
        ticketsRead++;
        if (Json.text(ticket, "show").equals(show.name())) {
          newestTicket = Json.number(ticket, "paidAt");
        }
      }
    }
    return newestTicket > version;
  }

  @Override
  public void close() {
    pacer.ifPresent(Pacer::stop);
  }

  /** The visits read the show often enough for a late hold to be seen. */
  private void operate(String account) {
    if (ThreadLocalRandom.current().nextInt(5) == 0) {
      buyers.visit(show);
    } else {
      buyers.holdOnAccount(show, account);
    }
  }
}
