package dev.holdfast.simulator;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import dev.holdfast.simulator.core.Dice;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The application of {@link Workshop}s, and what they share behind the runtime's back. */
final class Workshops implements Application {
  static final String TYPE = "workshop";
  static final String SUPPLIER = "supplier";
  static final String COMPLAINTS = "complaints";

  final Dice dice;

  /** While this is false, turns only check, and begin nothing. */
  boolean isBusy = true;

  /** By version, including those that were never saved. Version 0 is an object with no state. */
  private final List<WorkshopModel> models = new ArrayList<>(List.of(new WorkshopModel()));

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
