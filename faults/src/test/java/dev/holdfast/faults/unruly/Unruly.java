package dev.holdfast.faults.unruly;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;

/** An application whose handlers misbehave on request. The tests pack it into a jar. */
public final class Unruly implements Application {
  @Override
  public void define(Definition app) {
    URI provider = URI.create(app.setting("payments").orElseThrow());
    app.destination(Destination.at("provider", provider));
    app.type("pad", Pad::new)
        .get("/pads/{id}", Pad::read)
        .post("/pads/{id}/notes/{note}", Pad::write)
        .post("/pads/{id}/throw/{kind}", Pad::writeAndThrow)
        .post("/pads/{id}/stick/{how}", Pad::stick)
        .post("/pads/{id}/send/{to}/{note}", Pad::send)
        .post("/pads/{id}/call/{note}", Pad::call);
  }
}
