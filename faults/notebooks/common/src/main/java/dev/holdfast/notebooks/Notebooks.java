package dev.holdfast.notebooks;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;
import dev.holdfast.api.Destination;
import java.net.URI;

/**
 * The application with which {@code holdfast check} tries what Larkfield does not use: deletion,
 * listing, questions, withdrawn views and upgrades. It is built twice, and the two jars differ only
 * in {@link Records}.
 */
public final class Notebooks implements Application {
  @Override
  public void define(Definition app) {
    app.destination(Destination.at("printer", URI.create(app.setting("printer").orElseThrow())));
    app.type("notebook", Notebook::new)
        .list("/notebooks")
        .get("/notebooks/{id}", Notebook::read)
        .post("/notebooks/{id}/notes", Notebook.Draft.class, Notebook::write)
        .put("/notebooks/{id}/visibility", Notebook.Visibility.class, Notebook::setVisibility)
        .delete("/notebooks/{id}", Notebook::delete)
        .post("/notebooks/{id}/seal", Notebook::seal)
        .watch("/notebooks/{id}/watch", Notebook.FEED);
    app.type("archive", Archive::new).get("/archives/{id}", Archive::read);
  }
}
