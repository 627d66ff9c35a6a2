package dev.holdfast.simulator;

import dev.holdfast.api.Application;
import dev.holdfast.api.Context;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.api.Message;
import dev.holdfast.api.Timers;
import dev.holdfast.simulator.core.Dice;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The application of {@link Workshop}s, and what they share behind the runtime's back. */
final class Workshops implements Application {
  static final String TYPE = "workshop";
  static final String SUPPLIER = "supplier";
  static final String COMPLAINTS = "complaints";

  /** Has a clock set so many timers, or delete itself if that is none. */
  static final Message<Integer> WIND = new Message<>("clock", "wind", Integer.class);

  /** One more would park a message, and no operator is here to retry it. */
  private static final int THROWS_MAX = 2;

  final Dice dice;

  /** While this is false, turns only check, and begin nothing. */
  boolean isBusy = true;

  /** By version, including those that were never saved. Version 0 is an object with no state. */
  private final List<WorkshopModel> models = new ArrayList<>(List.of(new WorkshopModel()));

  private final Map<String, Integer> throwsByEvent = new HashMap<>();
  private final int concurrency;
  private long serials;

  Workshops(Dice dice) {
    this.dice = dice;
    concurrency = (int) dice.scaled(2, 200);
  }

  @Override
  public void define(Definition app) {
    app.destination(
        Destination.at(SUPPLIER, URI.create("http://supplier.invalid"))
            .withConcurrency(concurrency));
    app.destination(Destination.at(COMPLAINTS, URI.create("http://complaints.invalid")));
    app.type(TYPE, self -> new Workshop(self, this))
        .post("/workshops/{id}", (workshop, _) -> workshop.work())
        .get("/workshops/{id}", (workshop, _) -> workshop.version());
    app.type("clock", Workshops::clock);
  }

  /** An object that exists only through its timers. */
  private static Timers clock(Context self) {
    Timers chimes = self.timers("chimes", _ -> {});
    self.on(
        WIND,
        count -> {
          for (int i = 0; i < count; i++) {
            chimes.set("c" + i, Duration.ofMillis(5000 + 10L * i));
          }
          if (count == 0) {
            self.delete();
          }
        });
    return chimes;
  }

  boolean mayThrowAgain(String event) {
    return throwsByEvent.merge(event, 1, Integer::sum) <= THROWS_MAX;
  }

  long nextSerial() {
    return ++serials;
  }

  WorkshopModel modelOf(int version) {
    return models.get(version);
  }

  int addVersion(WorkshopModel model) {
    models.add(model);
    return models.size() - 1;
  }
}
