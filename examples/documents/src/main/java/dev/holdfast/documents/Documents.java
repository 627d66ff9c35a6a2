package dev.holdfast.documents;

import dev.holdfast.api.Application;
import dev.holdfast.api.Definition;

/** A server for Yjs: {@code new WebsocketProvider("ws://NODE/documents", id, doc)}. */
public final class Documents implements Application {
  @Override
  public void define(Definition app) {
    app.type("document", Document::new).socket("/documents/{id}", (document, _) -> document.join());
  }
}
