package dev.holdfast.faults.check;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.check.Asked.Route;
import dev.holdfast.faults.check.Frontier.Sighting;
import dev.holdfast.faults.check.TicketCheck.Ticket;
import dev.holdfast.faults.check.notebooks.NotebookJudge;
import dev.holdfast.faults.check.notebooks.Upgrades;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Exchange;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.Misconduct;
import dev.holdfast.faults.history.Event.NewEpoch;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Push;
import dev.holdfast.faults.history.Event.Recovery;
import dev.holdfast.faults.history.Event.RollingBack;
import dev.holdfast.faults.history.Event.Shut;
import dev.holdfast.faults.history.Event.Silence;
import dev.holdfast.faults.history.Event.Upgraded;
import dev.holdfast.faults.http.MapMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Applies every check to a record. Seasons may be judged side by side. */
public final class Judge {
  private final List<Fault> faults = new ArrayList<>();
  private final List<Silence> silences = new ArrayList<>();
  private final List<Shut> shutTimes = new ArrayList<>();
  private final List<NewEpoch> epochs = new ArrayList<>();
  private final Findings findings = new Findings();
  private final Upgrades upgrades = new Upgrades();

  /** Takes the file of faults, and judges what it says by itself. */
  public Judge(List<Event> faultLog) {
    for (Event event : faultLog) {
      switch (event) {
        case Fault fault -> faults.add(fault);
        case Silence silence -> silences.add(silence);
        case Shut shut -> shutTimes.add(shut);
        case NewEpoch epoch -> epochs.add(epoch);
        case Upgraded it -> upgrades.upgraded(it.start());
        case RollingBack it -> upgrades.rollingBack(it.start());
        case Misconduct it -> findings.add(Promise.SERVICE, it.process() + " " + it.what(), it);
        case Recovery it when !it.missing().isEmpty() ->
            findings.add(Promise.SERVICE, "service did not return: " + it.missing(), it);
        default -> {}
      }
    }
  }

  public Findings findings() {
    return findings;
  }

  public void judge(List<Event> season) {
    new Trial().run(season);
  }

  public void judgeNotebooks(List<Event> season) {
    new NotebookJudge(shutTimes, upgrades, findings).judge(season);
  }

  public void judgeForums(List<Event> season) {
    new ForumJudge(findings).judge(season);
    new CredentialCheck(faults, findings).judge(season);
  }

  /** The judging of one season. */
  private final class Trial {
    private final Map<String, Dossier> dossiers = new HashMap<>();
    private final Map<String, Payment> callsByKey = new HashMap<>();
    private final StatusCheck statuses = new StatusCheck(shutTimes, findings);
    private final TicketCheck tickets = new TicketCheck(findings);

    void run(List<Event> season) {
      season.forEach(event -> findings.reading(event, () -> file(event)));
      dossiers.values().forEach(this::judge);
      tickets.run();
    }

    private void file(Event event) {
      switch (event) {
        case Exchange exchange -> file(Asked.of(exchange));
        case Payment payment -> {
          JsonNode body = Json.parse(payment.request());
          String show = Json.text(body, "show");
          sight(show, payment.start(), Json.integer(body, "version"), payment);
          dossier(show).payments().add(payment);
        }
        case Push push -> {
          sight(push.show(), push.end(), MapMessage.decode(push.message()).version(), push);
          dossier(push.show()).pushes().add(push);
        }
        case Hangup hangup -> dossier(hangup.show()).hangups().add(hangup);
        default -> throw new IllegalStateException("a season cannot hold " + event);
      }
    }

    private void file(Asked asked) {
      Exchange exchange = asked.exchange();
      findings.reading(exchange, () -> statuses.check(asked));
      if (asked.route() != Route.ACCOUNT) {
        dossier(asked.object()).requests().add(asked);
        if (asked.hasVersion()) {
          int version = Json.integer(Json.parse(exchange.response()), "version");
          sight(asked.object(), exchange.end(), version, exchange);
        }
      } else if (exchange.status() == 200) {
        for (Ticket ticket : tickets.add(asked)) {
          sight(ticket.show(), exchange.end(), ticket.paidAt(), exchange);
        }
      }
    }

    private void judge(Dossier dossier) {
      List<Exchange> creations =
          dossier.requests(Route.CREATE).stream().map(Asked::exchange).toList();
      List<Exchange> pages =
          dossier.requests(Route.LIST).stream()
              .map(Asked::exchange)
              .filter(page -> page.audit() && page.status() == 200)
              .toList();
      if (creations.isEmpty()) {
        Event trace = dossier.sightings().getFirst().event();
        findings.add(Promise.NO_LOST_EFFECT, "nobody made the show " + dossier.show(), trace);
      } else if (pages.isEmpty()) {
        Exchange trace = dossier.requests().getLast().exchange();
        findings.add(Promise.SERVICE, dossier.show() + " could not be listed at the end", trace);
      } else {
        List<Exchange> firsts = creations.stream().filter(it -> it.status() == 201).toList();
        if (firsts.size() > 1) {
          findings.add(Promise.SAVED, "a show was made twice", firsts.getLast(), firsts.getFirst());
        }
        findings.reading(
            pages.getFirst(),
            () -> {
              var ledger = new Ledger(pages, findings);
              judge(new Case(dossier, creations.getFirst(), ledger, faults, findings));
            });
      }
    }

    private void judge(Case show) {
      new AnswerCheck(show).run();
      new RequestCheck(show).run();
      var payments = new PaymentCheck(show, callsByKey);
      payments.run();
      new TimerCheck(show, new Doubts(show, epochs, payments::chargesOf)).run();
      new WatcherCheck(show, silences).run();
      tickets.add(show);
    }

    private void sight(String show, long time, int version, Event event) {
      dossier(show).sightings().add(new Sighting(time, version, event));
    }

    private Dossier dossier(String show) {
      return dossiers.computeIfAbsent(show, Dossier::new);
    }
  }
}
